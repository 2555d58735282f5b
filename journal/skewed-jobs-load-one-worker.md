# Grouped jobs and the last components merge exceed the load bound (K15, K43)

**Found by** a model that read the journal and the history of the docs. There was no script. `tests/test_load_bound.py` reproduces the
cases on workers of 32 MiB, for which the bound is 33.6 MB. Each case also checks the result and the memory cap.

| Case | Busiest worker before, MB | State | Test |
| --- | --- | --- | --- |
| `limit` of 10,000 wide rows, 16 workers | 41 | Fixed | `test_large_limit_with_a_spare_round` |
| The same with `rounds: 2` | 41 | Fixed | `test_skewed_round[large_limit]` |
| `distinct`, and a dominant `limit_per` value among 101 | 44 | Fixed | `test_dominant_limit_per_value_among_few` |
| The same among 50,001 | Above the bound | Fixed | `test_skewed_round[dominant_limit_per_value]` |
| A dominant percentiles group | 44 | Open | `test_dominant_percentiles_group` |
| Totals without a limit, with `rounds: 2` | Within the bound | Not reproduced | `test_grouped_jobs_with_two_rounds` |
| The last components merge | 63 | No known algorithm | `test_last_components_merge_keeps_the_memory_cap` |

**Large limits.** One task received `limit` rows from each of T tasks. A first fix added a `merge` round, which needed a spare round.
It is replaced: if the rows exceed the cap, the last task reads only each task's best 2 `limit` / T + 32 rows, and the next one. If
none of those next rows precedes the result's last row, the result is exact. Otherwise it reads everything, which is unlikely, since
groups are hashed. `test_large_limit_is_exact_if_the_leading_rows_lack_some_of_it` forces that. 33 T rows can still exceed a small cap
on thousands of tasks.

**`distinct` with `limit_per`.** `sample`, `distinct`, `top` and `groups` are four rounds, so the plan omitted `top`. If the groups exceed
the cap and the rows that `top` keeps fit it, the plan now omits `sample` instead and writes one part. If they do not fit, `sample` runs
as a second window of `distinct`, since neither needs the other's result. `top` is still omitted if three shuffles need over half
of the free disk space, because such a job ran before and must not be refused now. From reading the code, `groups` can also still
receive T times `limit` rows for each value in a key range. Neither remainder has a test.

**Percentiles.** The round budget does not force this case. Three rounds would suffice: sample ranges of (group, value), sort and count
each range, and select in the ranges that hold the ranks. But a group's row is written by one task, which would have to fetch a small slice
for each of up to 10,000 percentiles, and unmatched retractions make the counts non-monotonic. That needs new task functions, and was
not attempted. The expected failure checks the result and the memory cap first.

**The last components merge.** A component can span any two workers' shares. No algorithm is known that tells one long cycle from two in
a constant number of rounds when no worker can hold the devices; that none exists is a conjecture, not a theorem. A contraction round leaves about
75% of a path, and three rounds allow one. So the remainder goes to one task, which completes it on disk within the memory cap.

**Two full shuffles in `totals`.** Unchanged and not tested here. Both count against the round budget, and docs/grouping.md says when they occur.

**Cost.** `distinct` with `limit_per` can take one more shuffle if its groups exceed one cap, also without skew. Not timed. No format changes.
