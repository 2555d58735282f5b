# The input of a task on a dead worker was not charged

K13, recorded by a developer (a model) and reproduced by the history tester (a model).

**Symptom.** 4 MB were sent twice, with `retry_bytes` 0.

**Cause.** A task reported its traffic only when it ended.

**Fix.** A worker checks its running tasks every 50 ms, and reports one's input when that has grown by an eighth. The leader charges
the last report of a lost attempt, and replaces it if the final status arrives after all.

**Not counted until [the upper bound](../design/retry-upper-bound.md).** What a task received after its last report: a ninth of its input and 50 ms of transfer, on a responsive
host. A leader crash still hides the retries since its last [checkpoint](../design/retry-charges.md). So does a restart (YF4):
the tester of the fault fixes (a model) saw `retry_bytes` fall from 15.4 MB to 8.7-10.3 MB in 6 of 8 runs of consecutive
`cluster restart` commands. By reading, the cause is the same, because a new leader never reports less than the checkpoint.

**Rejected.** Charging a lost task's whole input would abort jobs whose task never started. Metering at the producers needs a
counter per pair of producer and reader.

**Cost.** The number of reports grows with the logarithm of a task's input. A task under 50 ms usually sends none.

**Test.** `retry_charges: the_input_of_a_task_is_charged_after_its_worker_dies`.

The tests of those two gaps are `test_unreported_input_is_charged_after_its_worker_dies` and
`test_a_retry_is_charged_if_the_leader_dies_before_its_next_checkpoint`.
