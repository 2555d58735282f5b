# The status page's batch list did not mark a deleted output

**Found by** a tester of the status page (a model). The job was `incomplete`, but its batch only `1 succeeded`.

**Cause.** The listing counted only the problems of exports.

**Fix.** It compares the summary's output jobs with the stored outputs, without loading the batch.

**Cost.** In a batch with unsuccessful jobs, `missing_output_count` is a lower bound.

**Test.** `test_the_batch_list_marks_a_deleted_output`.
