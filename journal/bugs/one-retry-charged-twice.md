# One retry was charged as two repetitions

Found by a developer (a model), as an intermittent failure of `test_one_crash_does_not_use_up_the_budget_of_a_sort_with_one_task`.

**Symptom.** One crash gave `retry_bytes` 192 for `bytes_sent` 96, and the sort aborted.

**Cause.** A shuffle's size was that of the first outputs of its scan. A lost output is replaced in pieces, which have more chunk
headers and combine fewer rows, so one complete read of them can be several times as large.

**Fix.** The size is the largest that the producers' outputs have had together. `retry_bytes` still counts every byte. The size
is now also measured for a stage that an earlier leader closed.

**Cost.** The leader keeps each output's size per job.

**Test.** `retry_charges: a_retry_that_reads_a_larger_replacement_is_one_repetition`.
