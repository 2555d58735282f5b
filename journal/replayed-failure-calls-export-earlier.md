# A replayed failure called the export of its rerun earlier

**Found by** a tester (a model).

**Symptom.** After a successful `batch rerun`, repeating the failed `run --run-id` warned that the directory "still holds the earlier export".

**Cause.** The warning stated an order that the client had not compared.

**Fix.** It says that the directory holds the export of another job, and names that job as before.

**Test.** `test_export_replacement.py`: `a_replayed_failure_calls_no_later_export_earlier`.
