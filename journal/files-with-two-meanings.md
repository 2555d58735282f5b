# Rows are stored twice, or skipped, where two inputs are identical (N19, N20)

**Found by** a review of the journal and the docs (by a model).

**Symptom.** A forgotten batch ID, an edit that keeps few rows, and overlapping files store rows twice. A new file with
the records or the start of a stored one is skipped or shortened.

**Cause.** Records have no key, and the registry has only a sample of each file.

**Fix.** The repeat of a forgotten ID is refused if the registry has one of its files under that ID. Each skipped or
shortened file at a new path is named on stderr.

**Failed attempt** for an edit that keeps few rows (5f024b37). A sample of 96 records instead of 12 missed an edit that keeps a tenth of the rows once in 30,000 times instead of once in four, and the
original script passed. But recent entries are in the catalog: it had 215 KiB after 30 nights, against a limit of 160 KiB, and a leader of 32 MiB held 19 flow datasets instead of 24. It was undone.
Keeping the samples outside the catalog is left to try.

**Failed attempt** for an edited file of 0.3.1 (45ecc518, b7c077e3). The index has only its name, record count and sums of hashes, so the attempt refused a file with that name and count. That passed the test, but
also refused a file with only new rows, as a producer with a fixed number of rows writes. It was reverted. Only the stored records separate the two, and an `ingest` token may not read them.
A query for clients that may is left to try.

**No fix is possible** for the rest. Both histories of each row leave the same bytes, inodes, times and dataset, and the client runs only before and after them.

| Stored | One history, which must store no row again | Other history, which must store all rows |
| --- | --- | --- |
| `monday`: 1, 2, 3 | `cp monday tuesday` | A collector writes 1, 2, 3 to `tuesday`. |
| The same, then undone on purpose | `cp monday tuesday; rm monday` | The same, and `monday` is deleted. |
| `monday`: 1, 2, 3 | 4 and 5 are appended, and it is moved in that way. | 1 to 5 are written to `tuesday`, and `monday` is deleted. |
| `a`: 1, 2 | An export of an overlapping period writes 2, 3 to `b`. | A sensor reads 2 again, and then 3, and writes them to `b`. |
| `log`: 1 to 10,000 | An edit changes all rows but 5,001. | After `copytruncate`, the new rows include another 5,001. |

A refusal of the last two would need a comparison with every stored record, and would stop each dataset whose values repeat.

**Tests.** `test_a_forgotten_batch_is_not_repeated` in `tests/test_ingest_file_rules.py`, and
the expected failures of `tests/test_open_spool.py`. `tests/test_storage_groups.py` asserted the second copy of a forgotten batch, and now asserts the refusal.
