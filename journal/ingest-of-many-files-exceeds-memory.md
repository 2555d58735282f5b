# An ingest of very many files took 524 MiB (CL25)

**Found by** the clients tester (a model), whose script for an earlier fix failed again.

**Cause and fix.** The commit message was compressed into a zeroed buffer of its worst-case size. An uninitialized buffer takes no memory beyond the frame.
The fix comes from the unreleased commit 875d1b05, and costs nothing.

**Still open.** With 4 threads, the tester's script passes. With 16, the peak for 144,000 files fell from 570 MiB to 519, which is still above the limit.

**Test.** `tests/test_ingest_many_files.py` is an expected failure.
