# Grouped jobs and the last components merge exceed the load bound (K15, K43)

**Found by** a model that read the journal and the history of the docs. There was no script. `tests/test_load_bound.py` reproduces the
cases on workers of 32 MiB, for which the bound is 33.6 MB. Each case also checks the result and the memory cap.

| Case | Busiest worker before, MB | State | Test |
| --- | --- | --- | --- |
| `limit` of 10,000 wide rows, 16 workers | 41 | Fixed | `test_large_limit_with_a_spare_round` |
| The same with `rounds: 2` | 41 | Open | `test_skewed_round[large_limit]` |
| `distinct`, and a dominant `limit_per` value among 101 | 44 | Fixed | `test_dominant_limit_per_value_among_few` |
| The same among 50,001 | Above the bound | Open | `test_skewed_round[dominant_limit_per_value]` |
| A dominant percentiles group | 44 | Open | `test_skewed_round[dominant_percentiles_group]` |
| Totals without a limit, with `rounds: 2` | Within the bound | Not reproduced | `test_grouped_jobs_with_two_rounds` |
| The last components merge | 63 | No known algorithm | `test_last_components_merge_keeps_the_memory_cap` |

**Large limits.** One task received `limit` rows from each of T tasks. If these exceed the cap and a round is spare, sqrt(T) tasks now
reduce them first. It stays open without a spare round (`rounds: 2`, `distinct` or `limit_per`), and if sqrt(T) times `limit` rows still
exceed the cap. Fewer `top` tasks would help only for small inputs, and were not tried.

**`distinct` with `limit_per`.** `sample`, `distinct`, `top` and `groups` are four rounds, so the plan omitted `top`. If the groups exceed
the cap and the rows that `top` keeps fit it, the plan now omits `sample` instead and writes one part. A full fix would run `sample`
inside the `distinct` round, which does not need its splitters. There was no time to try that.

**Percentiles.** Three rounds would suffice: sample ranges of (group, value), sort and count each range, and select in the ranges that
hold the ranks. That needs new task functions, and there was no time to try it.

**The last components merge.** A component can span any two workers' shares. No algorithm is known that tells one long cycle from two in
a constant number of rounds when no worker can hold the devices; that none exists is a conjecture, not a theorem. A contraction round leaves about
75% of a path, and three rounds allow one. So the remainder goes to one task, which completes it on disk within the memory cap.

**Two full shuffles in `totals`.** Unchanged and not tested here. Both count against the round budget, and docs/grouping.md says when they occur.

**Cost.** A fixed plan can use one more round, which is then not available for retries. No format changes.
