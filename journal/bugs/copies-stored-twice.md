# Copies and rewritten files were stored twice

**Problem.** An independent check of `--skip-stored` found these wrong answers, all with exit status 0. Lists are a file's records.

| Case | Stored | Now |
| --- | --- | --- |
| A log `1 2` and its copy are new; the log then grows to `1 2 3` | `1 1 2 2 3` | A skipped copy gets its own registry entries. |
| `1 2 3 4` is delivered again in place, is seen at `1 2`, and ends with `5` | 9 records for 5 | Refused until it is complete |
| An unfinished or outdated copy `1 2` of a stored or new `1 2 3 4` | 6 records for 4 | Likewise |
| `2 1` becomes `4 3 2 1`, or a sorted file gains rows | The old rows twice | Refused if it still has the stored first and last record |
| Two logs have the same first record; one grows and is rotated | Its old rows twice | The version at its reused path is a candidate too. |
| A Delta table appends the same rows again | Half of them | A table's files are immutable and distinct. |
| A Delta commit of 0 bytes; uncommitted files beside `_spark_metadata` or `_started_ID` | Rows that the table lacks | Refused |
| Delta's string partitions `1.10` and `1.1`; a partition column that a file has too | 1.1 twice; the file's value | The log's text |

The remedy for an incomplete row was to undo its batch and ingest that batch's files with a new ID. That stores twice the start of any
other file that had grown in the batch. The remedy is now a retraction, which touches no other file.

Two more faults showed only among 60 seeds of the test with overlapping ingests. A first version of the fix exempted undone files, so an
unfinished copy restored their records. And a log that was empty at its `stat` but not at its read was remembered with 0 bytes, with which
every later file at that path "started", so all were refused. A version now says whether its size is exact.

## Options for a shorter file

Only the last was built.

- *Refuse whenever the first record is the same.* Logs with a constant first record, and sorted snapshots, would be refused.
- *Skip it.* Two files can start alike by chance, and a skip would lose records silently.
- *Store prefix checksums.* They need the records in order, but an ingest reads chunks in parallel.
- *Store 32 bits of the records 1, 2, 4, 8 and so on of the first chunk,* about 60 bytes per version. If the longer file is still
  among the input, it is read and decides exactly. Otherwise agreeing samples give a refusal.

## Edited files, and the files of earlier releases

Four cases were first listed as known issues, because "no evidence exists". It did.

| Case | Evidence | Now |
| --- | --- | --- |
| A file is edited at its path | 12 record checksums from all over the file, and its first and last. They cost 96 bytes, and 12 hashes per block. | Refused if any recurs |
| A longer file lies beside an unchanged stored one | The stored file is its prefix. | Refused |
| An incomplete row is completed, and the file converted or renamed | The other records. For a file of one row, the hash of its text; one entry lists the sizes of such texts. | Refused |
| A file of 0.3.1 grows | Its digest, compared with every prefix. The client lists the old digests once per ingest. | The new rows are stored. |

A threshold, such as half of the sampled records, would accept a log with a constant first record, but also `1 2 3` edited to `1 5 6`.
So any shared record refuses. Masking one column would recognize an incomplete first row in any format, but would refuse all
files of one row that differ only in their time. A version that loses the key of its first record to another file moves to a key of
its first samples, which replaced the search among the reused paths.

## Limits

These are the contract in `docs/reference/ingest.md`.

- *An edit that changes all 14 remembered records.* Deciding whether two sets are disjoint takes a number of bits linear in their
  size, which is an index of every record. An edit that keeps a fraction f of the rows at random is missed with probability (1 - f)^14,
  and one that changes all rows equals a rotation.
- *Files at different paths that overlap* are also what two collectors with equal records deliver.
- *`1` without a newline, then a Parquet file `12 20` under another name,* are also two complete files.
- *A digest of 0.3.1* is a count and a sum, so an edited file and a rotated log leave the same state. A forgotten ingest leaves none.

**Tests.** `tests/test_ingest_spool_changes.py`.

## Two refusals that were wrong

- A retraction was matched to its file by size and bytes, so one in another format, or of a file of 0.3.1, was missed. The next version was
  refused as grown, and `--skip-stored`, which the error named, stored only its new rows. A retraction now records the checksum of its
  negated records. See [retracted files](retracted-files.md).
- A rotated log with a constant row looked like an edited file every day, and `--batch-id` does not go with a directory or a follower.
  The two readings have the same evidence, so `--store-rewritten` selects the second. A threshold was rejected above.
