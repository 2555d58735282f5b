# The netting round of components exceeded the load bound (JB10)

**Found by** the jobs tester (a model). One of five workers received half of a uniform link log.

**Cause.** The group count g was the largest whose tasks fit the threads. A task of two different groups gets 2 / g^2 of the links.

**Fix.** g grows until a worker that runs only such tasks stays below twice the mean or within its memory cap. This also covers
task counts just above the worker count, with which some workers run two tasks.

**Cost.** A larger g makes the forests larger, since they have up to gV rows. Not timed.

**Test.** `test_load_bound.py::test_components_netting_on_five_workers`.

## Open: a dominant device

Found by the developer (a model) during this fix. The links of one device reach only g tasks. A star of 1.5M links gave 39.6 MB to
each of three of eight workers, against a bound of 33.6 MB. The result is right, and the memory cap holds. A g above half of the worker
count W would need W^2 / 8 tasks. Hashing whole links would lose the bound on a task's devices, so only a hub's links should be routed
that way, and the plan does not know the hubs. Neither was tried. Expected failure: `test_skewed_round[dominant_device]`.
