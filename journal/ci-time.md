# CI in 20 minutes

## Problem

`.ci/run` took 47 minutes on 32 cores. Its steps ran in sequence, and the cluster tests, which mostly wait, ran in 8 processes.

## Compilation

Times are CPU seconds on a loaded host, from one run each.

| Option | Result | Decision |
| --- | --- | --- |
| Compile `std::format`'s implementation once (`base/format.h`) | `sizing.cpp` takes 5.7 instead of 9.6, and the programs 2,730 instead of 3,630. | **Chosen** |
| `fmt::format` | 6.2 for that file | No better, and it prints some numbers differently. |
| A precompiled header of the standard, JSON and cereal headers | A further 0.2-3.1 per file, for 200 MB per build | Left for later |
| `-Og`, `-O0`, out-of-line checks or Clang for the AddressSanitizer build | 0-23% less | The sanitized tests, at 2,600 each, would probably slow down. |
| Unity builds | One of two directories failed on a file-local name. | Rejected |

The wrong guess was that parsing the JSON library dominates. The templates of `std::format` cost more than all precompiled headers saved.

## Schedule

The cluster tests need 7,650 process-seconds, and now run in 24 processes, long modules first. Each unit test is its own CTest test, and
runs beside them. Both sanitizer builds run meanwhile at the lowest priority, and clang-tidy fills the end.

Both runs had a clean clone and an empty compiler cache. In the first, other light work shared the host, and one test failed.

| Step, in seconds | 17 jobs for each sanitizer build | 25 for address, 14 for thread (**chosen**) |
| --- | --- | --- |
| Environment and quick linters | 15 | 18 |
| Test and product builds | 182 | 187 |
| `make test`, then clang-tidy | 498 + 260 | 460 + 276 |
| Beside them: AddressSanitizer | 1,041 | 969 |
| Beside them: ThreadSanitizer | 774 | 964 |
| Total | 20 min 39 s | 19 min 34 s |

The margin is small, and the packages were cached. The sanitizer builds are the critical path, so try the precompiled header there first.

## Failures in five runs of the suite

| Test | Cause |
| --- | --- |
| `test_the_reports_of_many_rounds_fit_the_cap` | The log shows the leader's crash, but its PID still existed, presumably reused. A PID now remembers its start time. |
| `test_data_moves_to_an_empty_worker_and_off_a_decommissioned_one` | The test counted files that a compaction had replaced. |
| `test_snapshots_are_exact_during_undo_expiry_compaction_and_faults` | Product: a worker's restart was reported as damage. |
| `test_a_refused_ingest_succeeds_under_the_cap_that_the_refusal_names` | Product: admission underestimated the file registry's memory. |
| `RpcTest.RefusesOtherCredentials`, under ThreadSanitizer | Run alone, it created the logger on a server thread, inside an uninstrumented library. |
| `test_nights_with_faults_keep_results_right_and_resources_flat` | Product: [larger checkpoints](file-registry-enlarges-checkpoints.md). |

Tests that share a cluster now run in fixed groups, and get a new cluster after an injected fault. So no test meets the
aftermath of another's fault any more, which also removes that accidental coverage.

## The suite before the sanitizers

With [that order](races-under-load.md) and a mostly warm compiler cache, the set-up and builds took 53 s and `make test` 539 s. Then ThreadSanitizer took 525 s,
AddressSanitizer 612 s and clang-tidy 822 s, side by side. The total of 23.6 minutes misses the goal of 20, in exchange for less load on the cluster tests.

## Eight cores

The limit of 90 minutes is 43,000 CPU seconds there. These are CPU seconds, from one run each.

| Work | CPU seconds |
| --- | --- |
| Test and product builds, with an empty compiler cache | 7,000 |
| ThreadSanitizer build, with a quarter of it cached | 5,100 |
| Cluster tests, on an overloaded host | 11,000 |
| Sanitized cluster tests under ThreadSanitizer, on a 32-core host | 5,500 |
| Of those, the seven `HEAVY_SANITIZED_MODULES` | 3,500 |

With the AddressSanitizer build and tests, the sanitized unit tests and clang-tidy, an empty cache would exceed the limit.
So those seven modules run under the sanitizers only from 32 cores on, and clang-tidy uses the time in which the cluster tests wait.

One of them had failed in CI: under ThreadSanitizer, a `run` of `test_graph_larger_than_memory` exceeded its 300 s beside AddressSanitizer
and clang-tidy. Alone with its suite, the whole test takes 40 s and 118 CPU seconds. No log remains, so starvation is only the likely cause.
