# The advised `batch rerun` leaves the old export (US7)

**Found by** the usage tester (a model). After late records, the tutorial's command and that of a repeated `run` exited with status 0,
and the export still lacked those records.

**Cause.** The tutorial lacked `--all`, and the warning lacked `--output`.

**Fix.** Each advised command is complete, with the output options of the command that advises it. A rerun warns if it lacks `--output`
although the batch had it, or if it reads the current data but skips successful jobs.

**Other places.** Three remedies of `batch show` and `batch wait` lacked the ID, `--output` or the job's name. A repair whose snapshot
was gone advised `batch rerun --current-data`, which selects no successful job; it now names the incomplete ones.

**Cost.** `batch rerun` reads the original's report first.

**Tests.** `tests/test_export_remedies.py` runs each advised command literally, and then compares the exported rows. They failed on 0.4.0.
