# The leader and the client with 4,000 workers

**Problem.** A review listed five limits of such a cluster besides the size of sort parts. I profiled the first 4,000 simulated seconds of its
night, in which the real scheduler makes 400 passes over about 128,000 assigned tasks. Both builds issued the same commands.

| Suspect | Finding | Change |
| --- | --- | --- |
| Scheduling passes | 92 ms per pass, of which choosing a round's workers took 43 ms: it visited every task. | `TaskTable` counts each worker's tasks by stage, and keeps each stage's tasks in an array. 76 ms, of which 18 ms. The rest of the profile is flat. |
| Source lists | A worker already gets a round's list once, not once per task. They are absent from the profile. | None |
| TLS pools | Workers already keep 5,000 connections. The exporting client kept 2,340, and calls each exporter every 2 s. | It keeps 9,360. Not measured. |
| One client for all parts | Each of its polls copied all parts of every open stage under the scheduler's lock. | It copies only the ready ones. Not measured. |
| The last components merge | It ends after 4,150 s, while the disks need 8,900 s for the night. | None |

The simulation's own CPU time for that interval fell from 121 s to 99 s, one run each. A fifth of it is the model's read of each source by each
part, which grows with the square of the cluster.

**Open.** The client sends a job's whole manifest to every exporter, which the simulation omits. By arithmetic, 100,000 parts of 120 bytes and
4,000 exporters take 40 s on a link of 10 Gbit/s. Compressing it once would remove most of that.
