# Five tests assumed that no heartbeat is late

**Found by** a developer (a model), who searched for the mistakes of [another test](restarted-producer-test-withholds-permit.md).

**Symptom.** Each test failed when one worker was paused for 3 to 7 s at the step in the table.

| Test | Pause | Failure |
| --- | --- | --- |
| `several_disks: the_shuffle_output_of_a_failed_disk_is_recomputed` | Before the shuffle's scan | `worker-0` had no shuffle file. |
| `open_jobs: a_lost_task_is_charged_what_it_has_read_again` | Before the shuffle's scan | In some runs, the task had no remote source. |
| `shuffle: producer_is_lost_in_the_middle_of_a_read` | Before the batch | `worker-0` got no reader. |
| `cpu_starvation: a_scan_that_gives_up_all_its_units_is_no_retry` | Before the batch | `worker-0` got no scan. |
| `known_issues: unreported_input_is_charged_after_its_worker_dies` | At the start of the task | The task moved away from the worker with the failpoints. |

**Cause.** Each test needs work on a particular worker. The leader rightly gives a suspect worker no task, and moves its attempts.

**Fix.** The tests extend the heartbeat timeout, and pass with the same pauses. Two of them kill workers that stay down, so they end the
extension at that point. The test in `cpu_starvation` no longer accepts a retry after lost attempts.
