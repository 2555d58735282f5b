# `batch wait` does not say that an interrupted export needs `--output` (US10)

**Found by** the usage tester (a model). It printed "100% done" for ten minutes, until the job aborted.

**Cause.** Nothing said that such a batch ends only while a client exports it.

**Fix.** Without `--output`, the command says so at its start, and names the command that continues the export. It says so whether or not another client runs.

**Test.** `batch_wait_says_that_an_interrupted_export_needs_output` in `tests/test_export_interruptions.py` follows that advice, and failed without the fix.
