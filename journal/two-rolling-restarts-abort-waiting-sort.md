# Two rolling restarts can abort a waiting sort (open)

**Found by** lead developer (a model), in one run on two cores. Two rolling restarts within a second can exhaust the round budget
of a sort whose only part waits for its exporter.

**Cause.** The leader charged two repeats of the full shuffle.

**Fix.** None has been tried.

**Cost.** None.

**Test.** `test_waiting_parts_survive_rolling_restarts[one_part]` failed once. No test forces it yet.
