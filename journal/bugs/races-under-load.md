# Failures that only a loaded host showed

With a warm compiler cache, `.ci/run` started the suite and both sanitizers' tests at the same moment: 46 test processes, and a load average of 180 on
32 cores. One such run had three failures. Its output had them far from the end, so the script now repeats them there, and runs the sanitizers' tests after the suite.

| Test | Cause |
| --- | --- |
| `test_an_occupied_port_is_named_and_keeps_the_log` | Product: two places noticed the end of a host problem, and only one restored the hidden log. |
| `test_a_full_disk_is_named_and_keeps_the_log` | Product, inferred from the times in the log: `cluster recover` gave up at the first probe that a member missed after 3 s. |
| `test_a_sort_finishes_while_all_workers_share_a_slow_link_with_an_unlimited_queue` | Product, inferred likewise: a survey ended before the slowly advancing probes, whose results are the evidence of congestion. |
| `test_a_backlog_with_copies_is_divided_for_a_small_leader` | Product: the flush of the file index had no memory budget. |
| `test_a_worker_is_down_until_its_disk_returns` | Product: the status combined a new heartbeat with an old report of the disks. |
| `test_a_fetch_before_the_first_session_of_a_restarted_worker_reports_no_damage` | Test: no reader fetched from the killed worker, presumably because other scans had taken all its units. |
| `test_a_scan_that_waits_for_shared_cpus_is_not_slow` | Test: the scan slept at a failpoint while the test started 32 processes, and so was slow. |
| `test_reading_a_finished_batch` | Product: the status page moved a selected row when new workers changed the order, which cleared the selection. |
| `test_reducers_keep_their_input_when_a_producer_is_lost` | Product: a reader's wait for a lost source made it a straggler. |
| `test_the_shuffle_output_of_a_failed_disk_is_recomputed` | Test: it blocked only the first reader, and another found the file missing before the worker had probed the disk. |

To find more of these without more CPU time, three runs of the suite had a preloaded library that delayed thread starts, sends and fsyncs by up to 250 ms.
I expected dozens of failures. They had two, which are in the table.

`RpcTest` restarted its server on an ephemeral port, which another process once took in between. The fixture now keeps the port bound.
