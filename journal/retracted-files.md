# The next version of a retracted file

With 0.3.1, a snapshot is updated by ingesting the old file with `--retract`, and then the new one. The checks for grown and edited files
refused the second step. Their first remedies, `--skip-stored` or deleting the stored rows, would have lost the unchanged rows, which were
already cancelled. Running one script on both releases showed this.

A retraction now leaves a registry entry under its file's record count, size and sample hash. A plain ingest ignores a stored version with
such an entry, unless the retraction was undone or the file was stored again. It looks the entry up only if the file has a predecessor.

Two other keys were considered but not built. The retraction's path misses a copy such as `old.csv`. The content key covers the signs, so it
would cost each retraction a second checksum. The chosen key misses a retraction in another format, which therefore still leads to the refusal.

## The second retraction

A retraction is a stored file too. So the retraction of the second version looked like the first retraction after growth, and was refused.
With `--skip-stored`, it cancelled only the added rows.

A file that is stored in full after its predecessor's retraction now leaves a *successor* entry. A retraction of exactly its records is stored in
full, unless its path has had another retraction since. The first idea was to accept every retraction that cancels a whole stored file. That would cancel rows twice
when a retraction file grows until it equals the stored one; tests/test_ingest_spool_changes.py has both cases.
