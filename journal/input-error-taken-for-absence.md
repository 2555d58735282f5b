# A failed `stat` made an ingest omit a subdirectory, or store a table's removed files

**Found by** the clients tester (a model), who injected ESTALE and EIO into the unchanged client. Both ingests exited with status 0.

**Cause.** The queries of `input_paths.cpp` answered "absent" for every error. So an inaccessible subdirectory counted as deleted, and a Delta Lake
table as a plain directory. The checks for the other table formats and for an export's marker and manifest use the same queries.
A failed `readlink` or `statx` likewise made a file count as a pipe, or a stored one as rotated.

**Fix.** They throw unless the error is a definite answer, such as absence or denied access. Only a path that is not found excuses a failed listing.
A table detection that throws is not cached as "no table". A log directory that is a dangling link still marks its table.

**Test.** `tests/test_ingest_io_errors.py`.

**Cost.** One `lstat` per directory and table format. An I/O error in any directory above an input now fails its ingest.
So does one at a related stored file's former path, also for the unrelated files of that ingest. That regression is an expected failure: ignoring the error omitted rows.
