# Grouped jobs and the last components merge exceed the load bound (K15, K43)

**Found by** a model that read the journal and the history of the docs. There was no script. `tests/test_load_bound.py` reproduces the
cases on workers of 32 MiB, for which the bound is 33.6 MB. Each case also checks the result and the memory cap.

| Case | Busiest worker before, MB | State | Test |
| --- | --- | --- | --- |
| `limit` of 10,000 wide rows, 16 workers | 41 | Fixed | `test_large_limit_with_a_spare_round` |
| The same with `rounds: 2` | 41 | Fixed | `test_skewed_round[large_limit]` |
| `distinct`, and a dominant `limit_per` value among 101 | 44 | Fixed | `test_dominant_limit_per_value_among_few` |
| The same among 50,001 | Above the bound | Fixed | `test_skewed_round[dominant_limit_per_value]` |
| A dominant percentiles group | 44 | Fixed | `test_dominant_percentiles_group` |
| The same with `rounds: 2` | 44 | Open | `test_documented_exception[percentiles_in_two_rounds]` |
| A dominant group of often repeated values, with over half of the bytes on 4 workers | Above the bound | Open | `test_documented_exception[repeated_percentile_values]` |
| `limit_per` with a `limit` of 10,000 wide rows, 16 workers | 41 | Open | `test_documented_exception[large_limit_per_value]` |
| `distinct` with `limit_per`, on disks too small for `top` | 44 | Open | `test_documented_exception[limit_per_on_small_disks]` |
| A hub in `forests`, with a bound of 47 MB | 63 | Fixed | `test_dominant_device_in_the_forests_plan` |
| A hub in `two_level_forests`, with a bound of 38 MB | 48 | Open | `test_documented_exception[two_level_forests]` |
| A hub with repeated links in a dense graph, with a bound of 55 MB | 70 | Open | `test_documented_exception[hub_in_a_dense_graph]` |
| Totals without a limit, with `rounds: 2` | Within the bound | Not reproduced | `test_grouped_jobs_with_two_rounds` |
| The last components merge | 63 | No known algorithm | `test_last_components_merge_keeps_the_memory_cap`, `test_documented_exception[last_components_merge]` |

**Large limits.** One task received `limit` rows from each of T tasks. A first fix added a `merge` round, which needed a spare round.
It is replaced: if the rows exceed the cap, the last task reads only each task's best 2 `limit` / T + 32 rows, and the next one. If
none of those next rows precedes the result's last row, the result is exact. Otherwise it reads everything, which is unlikely, since
groups are hashed. `test_large_limit_is_exact_if_the_leading_rows_lack_some_of_it` forces that. 33 T rows can still exceed a small cap
on thousands of tasks.

**`distinct` with `limit_per`.** `sample`, `distinct`, `top` and `groups` are four rounds, so the plan omitted `top`. If the groups exceed
the cap and the rows that `top` keeps fit it, the plan now omits `sample` instead and writes one part. If they do not fit, `sample` runs
as a second window of `distinct`, since neither needs the other's result. `top` is still omitted if three shuffles need over half
of the free disk space, because such a job ran before and must not be refused now.

**`limit_per` with a large limit.** `groups` receives T times `limit` rows for each value in a key range.
Three rounds may suffice, with the leading rows as above. But the last task would have to verify each
value of `limit_per` before it writes that value's rows, since a part cannot be rewritten. That was not attempted.

**Percentiles.** The sample task now finds the groups that would overload a worker, and divides their (group, value) keys into ranges.
The round `pieces` sorts each range, and reports its net count and greatest cumulative count, from which the leader derives the range of each
rank. Unmatched retractions make the cumulative count non-monotonic, but only a value that raises its maximum can be a percentile. A task
writes those values in slices by rank, and `groups` fetches one slice per percentile. With `sum_per` it fetches the netted bins, at most
1,000,000. Other groups go from the scan to `groups` as before. `tests/test_split_groups.py` compares the results with DuckDB, also across crashes.

Two rounds do not suffice for this method: the ranges depend on the sample, and the slices on the ranges' counts.
The sample counts distinct keys, so it underestimates a group whose values each repeat far more than 64 times and exceed the scan's hash table.
Weighting the sampled keys by their records might cover that case, and was not attempted.

**A hub in the forest plans.** `forests` now hashes whole links under the [same condition](link-netting-load.md) as `contraction`.
`two_level_forests` cannot, because its second level is small only if each task's devices belong to two groups. In a dense graph,
hashing would enlarge every task's forest, and so the last merge.

**The last components merge.** A component can span any two workers' shares. No algorithm is known that tells one long cycle from two in
a constant number of rounds when no worker can hold the devices; that none exists is a conjecture, not a theorem. A contraction round leaves about
75% of a path, and three rounds allow one. So the remainder goes to one task, which completes it on disk within the memory cap.

**Two full shuffles in `totals`.** Unchanged and not tested here. Both count against the round budget, and docs/reference/grouping.md says when they occur.

**Cost.** `distinct` with `limit_per` can take one more shuffle if its groups exceed one cap, also without skew. Not timed.
A percentiles job with a split group writes its values to disk once more, and has no spare round for a repeated shuffle at `rounds: 3`.
Other large grouped percentiles plan three rounds and use two. The grouped stages' parameters changed, with RPC version 6.
