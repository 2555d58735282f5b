# The next version of a retracted file

With 0.3.1, a snapshot is updated by ingesting the old file with `--retract`, and then the new one. The checks for grown and edited files
refused the second step. Their first remedies, `--skip-stored` or deleting the stored rows, would have lost the unchanged rows, which were
already cancelled. Running one script on both releases showed this.

A retraction now leaves a registry entry under the count and checksum of its negated records. An ingest ignores a stored version with such
an entry, unless the retraction was undone or the file was stored again. The first key was the file's size and sample hash, which missed a
retraction in another format. A key of the path would miss a copy such as `old.csv`.

## The second retraction

A retraction is a stored file too. So the retraction of the second version looked like the first retraction after growth, and was refused.
With `--skip-stored`, it cancelled only the added rows.

A file that is stored in full after its predecessor's retraction now leaves a *successor* entry. A retraction of exactly its records is stored in
full, unless its path has had another retraction since. The first idea was to accept every retraction that cancels a whole stored file. That would cancel rows twice
when a retraction file grows until it equals the stored one; tests/test_ingest_spool_changes.py has both cases.

## Retractions that matched no version

Three kinds still led to the refusal, whose first remedy, `--skip-stored`, then stored only the added rows.

| Case | Fix |
| --- | --- |
| Several files retract one version. | The checksums are additive. One entry logs those of the last 256 retraction files, and any consecutive run of them can match. Each part keeps its own entry, so the undo of one shows. |
| A column was added in between. | A retraction also leaves the entries of each earlier schema, if all its rows have the defaults of the later columns. Without that condition it would match records that it does not cancel. |
| Release 0.3.1 stored the first version. | The comparison with its digests now leads to a successor entry too. |

The sum per ingest alone would miss parts in separate ingests. Any subset of the log, instead of a run, is a subset-sum search for each input file.
A dataset without the log has no retraction file, so its ingests skip one lookup.

No registry recognizes every retraction: one file can cancel the rows of two. So each refusal of a grown, edited or repeated file now states
the condition of each remedy. `--skip-stored` refuses a file that starts with a version that is known to be retracted, since the next snapshot
needs all its rows, and a log whose rows were corrected only the new ones.

**Tests.** `tests/test_ingest_retractions.py` follows each remedy.
