# One incremental heavy hitters job blocked all workers (SS3)

**Found by** the statistics tester (a model).

**Symptom.** With a small `phi` and a wide key, a round's parameters took 270 MB. Each worker's polls failed with `std::bad_alloc`
from then on, so later batches stalled too.

**Cause.** Each of a step's up to 512 reductions carried the step's bucket filters in its task's parameters. A poll's response held all
unacknowledged commands, and the leader repeated a response that the worker could not allocate.

**Fix.** The filters are stage parameters, once per step, within the limit that `divide_steps` applies. A response has at most 512 KiB
of task parameters and filters, or one command. A worker that cannot allocate a response starts a new session, which drops its commands.

**Cost.** Large assignments take more polls. The changed parameters pass only between processes of one release.

**Test.** `test_incremental_heavy_hitters_with_large_filters_block_no_worker` in `tests/test_server_bounds.py`.
It does not reach the new session, since its responses are small now.
