# A forced decommission gave up segments that became unavailable later

**Found by** the operations tester (a model).

**Symptom.** `--force` was passed for one lost segment. The three draining workers then paused for 12 s, and the command removed them with 16 to 21 groups of another dataset.

**Cause.** The flag applied to whatever had no copy up at each poll.

**Fix.** The client counts the unavailable segments at its start, once the leader has noticed the workers that are down. The leader accepts a loss only
while the cluster has at most that many. The limit falls when segments return. It is in each request, so a failover keeps it.

**Cost.** A forced decommission first waits for one heartbeat of each worker. If a further worker dies for good during it, it must be repeated.
The limit is a count: an equal number of other segments would pass, if they were lost within the poll interval in which the first returned.

**Test.** `absent_disks: a_forced_decommission_waits_for_segments_that_become_unavailable_later`
