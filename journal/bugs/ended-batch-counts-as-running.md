# An ended batch counted toward the limit of 1,000

Found by a model that tried the documented limits. Beside 999 waiting batches on a loaded host, a job that followed the
end of another was refused with "1000 batches are running".

**Cause.** The count fell only when the batch's supervisor had joined its plans, after clients had seen the end.

**Fix.** At the limit, the leader counts the batches that have not ended.

**Test.** `test_an_ended_batch_does_not_count_toward_the_limit` in `tests/test_batch_admission.py`.
