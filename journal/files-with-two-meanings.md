# Rows are stored twice, or skipped, where two inputs are identical (N19, N20)

**Found by** a review of the journal and the docs (by a model).

**Symptom.** A forgotten batch ID, an edit that keeps few rows, and overlapping files store rows twice. A new file with
the records or the start of a stored one is skipped or shortened.

**Cause.** Records have no key, and the registry has only 14 of each file.

**Fix.** The repeat of a forgotten ID is refused if the registry has one of its files under that ID. Each skipped or
shortened file at a new path is named on stderr. The rest is open. An edit in place has the inode, path and sampled
records of a log after `copytruncate`, and 96 samples would add 0.7 KiB to every file without closing the gap.
Overlapping files equal two whose records happen to be equal. An equal file equals a copy, and one that starts with a
deleted file equals a compressed log that grew.

Both histories of each row leave the same bytes, a new inode and new times, and the client runs only before and after them.

| Stored | Ordinary history, which must store no row again | Other history |
| --- | --- | --- |
| `monday`: 1, 2, 3 | `cp monday tuesday` | A collector writes 1, 2, 3 to `tuesday`. |
| The same, then undone | `mv monday tuesday` by way of another file system | The same, and `monday` is deleted. |
| `monday`: 1, 2, 3 | 4 and 5 are appended, and it is moved in that way. | 1 to 5 are written to `tuesday`, and `monday` is deleted. |

Whatever part of a file the registry keeps, an edit that changes just that part leaves what a new log at the path would. Only an index of every record
separates the two.

**Cost.** None.

**Test.** `test_a_forgotten_batch_is_not_repeated` in `tests/test_ingest_file_rules.py`. `tests/test_storage_groups.py`
asserted the second copy of a forgotten batch, and now asserts the refusal.
