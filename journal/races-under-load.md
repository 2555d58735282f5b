# Two races that a loaded test run showed

Each failed once in a repetition of the suite, and neither is fixed yet. The tests are unchanged.

| Test | What the logs show |
| --- | --- |
| `test_a_sort_finishes_while_all_workers_share_a_slow_link_with_an_unlimited_queue` | A survey isolated workers 42 s before any survey logged `network_congested`. The sort was right, and took 68 s. |
| `test_an_occupied_port_is_named_and_keeps_the_log` | The port was freed just after the supervisor hid the log. Probably `host_problem_` was cleared before `retry_hidden_log` saw it, so the log stayed hidden. |
