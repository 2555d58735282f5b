# The ingest client passed 512 MiB (CL25)

**Found by** the clients tester (a model). It took 920 MiB for eight files from `zstd --long`, and 662 MiB for 144,000 small
files.

**Cause.** A stream's estimate omitted the zstd window, and every file's mapper was kept for its final checks.

**Fix.** The window of a file's first frame counts toward the limit on open streams. A file's final checks run, and its mapper is
freed, once it has been read. A path and a digest per file remain.

**Cost.** Files with a window of 128 MiB are decompressed one at a time.

**Test.** `test_memory_does_not_follow_the_zstd_window` and `test_memory_does_not_follow_the_file_count` in `tests/test_ingest.py`
failed without the fix.
