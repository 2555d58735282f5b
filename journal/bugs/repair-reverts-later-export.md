# Repair reverts later export

PL9, found by the clients tester (a model).

**Symptom.** `batch repair` replaced a later export by older rows, after a clock step or after `tercet export` of an
earlier job.

**Cause.** Exports were ordered by the wall clock of their submission.

**Fix.** The manifest has a `generation` that exceeds that of every export published or assembled in any of the
directories. It is also at least the time of the export, which orders exports whose directories were emptied in between.
Only in that case does a clock step still matter.

**Failed attempt.** Regarding any other export as later once the job's own manifest is gone kept a restored older backup.

**Cost.** One more manifest field, which differs between two exports of one job.

**Test.** tests/test_export_order.py.
