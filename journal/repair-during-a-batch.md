# Parts that are lost after their job was published

**Problem.** A running job recomputed the staged parts of a lost machine, but the jobs that were already published needed
`batch repair`, although the command exited with status 0.

| Option | Assessment |
| --- | --- |
| Keep each job running until the batch ends | Delays every publication, and a late loss would count against the job's round budget. Not built. |
| Repair at each loss | Overlaps the night, but a repair scans the input, so each loss would cost a scan. Not built. |
| **Check all machines after the last export, and run one repair** | Chosen. All losses share its scans, and it sorts only the lost parts. |

Some machine is always restarting in a large cluster. Repairing its parts would cost a scan, after which another would be absent. So a
machine counts as lost only if it answers without its files, or has been down for 5% of the night. The leader supplies that time, so
the client does not wait for a machine that failed early. The cost on a large cluster was not measured.

**Test.** `test_incremental_sort.py`: `a_batch_computes_the_published_parts_of_a_lost_machine_again`.
