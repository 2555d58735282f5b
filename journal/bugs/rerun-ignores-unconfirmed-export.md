# `batch rerun` left an unpublished export (VC7)

**Found by** a tester of the client fixes (a model). After a client died between commit and publication, the rerun ran no job and
exited with status 0, while the directory held the previous export.

**Cause.** Jobs were selected by their state alone.

**Fix.** A rerun also selects the jobs whose publication is unconfirmed.

**Cost.** Such a job is computed again. If its publication is confirmed later, the same rerun selects other jobs.

**Test.** `tests/test_rerun_publication.py` failed without the fix.
