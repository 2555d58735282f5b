# A symbolic link stored its files twice (NL3)

**Found by** the second clients tester (a model). With `--batch-id`, a link such as `latest` doubled the records.

**Cause.** Paths were compared as text.

**Fix.** Canonical paths are compared. Hard links stay separate files, since deduplicating tools create them for equal deliveries.

**Cost.** None.

**Test.** `test_file_that_a_symbolic_link_repeats_is_refused` in `tests/test_ingest_misreads.py` failed without the fix.
