# An ingest of very many files took 524 MiB (CL25)

**Found by** the clients tester (a model), whose script for an earlier fix failed again.

**Cause and fix.** The commit message was compressed into a zeroed buffer of its worst-case size. An uninitialized buffer takes no memory beyond the frame.
The fix comes from the unreleased commit 875d1b05, and costs nothing.

**Test.** None fails without it: `test_memory_does_not_follow_the_file_count` has too few files. The tester's script passes.
