# The netting round of components exceeded the load bound (JB10)

**Found by** the jobs tester (a model). One of five workers received half of a uniform link log.

**Cause.** The group count g was the largest whose tasks fit the threads. A task of two different groups gets 2 / g^2 of the links.

**Fix.** g grows until a worker that runs only such tasks stays below twice the mean or within its memory cap. This also covers
task counts just above the worker count, with which some workers run two tasks.

**Cost.** A larger g makes the forests larger, since they have up to gV rows. Not timed.

**Test.** `test_load_bound.py::test_components_netting_on_five_workers`.

## A dominant device

Found by the developer (a model) during this fix. The links of one device reach only g tasks. A star of 1.5M links gave 39.6 MB to
each of three of eight workers, against a bound of 33.6 MB. The result was right, and the memory cap held.

**Fix.** A hub adds at most V / g distinct links to a task whose mean is 2E / g(g + 1). So it can double the load only if
E <= (g + 1)V / 2, and then a task's share of whole links has at most 2V / g devices anyway. In that range, `contraction` and `forests` hash whole
links if a hub could exceed the bound.

**Cost.** A device can appear in more tasks, so `contract` receives more pins. Not timed.

**Not covered.** `two_level_forests` depends on group pairs, and the last merge of `forests` still receives each distinct link of a
star. Nor is a hub covered whose links are repeated so often that they dominate the log of a dense graph.

**Tests.** `test_skewed_round[dominant_device]` and `test_hashed_links_are_netted_in_both_directions`.
