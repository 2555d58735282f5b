# Faster detection while workers keep failing

**Problem.** Under churn, a pause starts every 0.8 s and was noticed after 1.3 s or more. Paused workers that return also raised the mean heartbeat
delay, and with it the timeout. So some undetected pause nearly always blocked every reader.

**Options.** Shorter timeouts at all times had caused repetitions without any fault. So they now apply only for 10 s after the second of two separate
disconnections, from 32 workers on. A run without disconnections keeps the old times. Asking the kernel whether a process is stopped would
work only in a local cluster, and was not built.

**Results.** `bench.fault_cost --steady 20` with 100 workers of 32 MiB and 30M flows, on an otherwise idle host of 32 cores. The builds alternated,
every answer was checked, and both had the changes of `partial-recovery.md` but no in-memory key windows.

| | Without faults, s | With faults, s | Ratio | Repeated bytes |
| --- | --- | --- | --- | --- |
| Before | 9.9, 7.3, 8.3 | 31.9, 39.3, 39.3 | 3.2, 5.4, 4.7 | 13-23% |
| After | 6.3, 8.5, 6.9 | 15.7, 15.6, 11.7 | **2.5, 1.8, 1.7** | 11-25% |

The median meets the target of 2, and one run does not. The fault-free runs repeated 0.00%.

**Limits.** Pauses and power losses close no connection, so they alone never shorten the times. The repeated bytes are probably those of
readers that a recovery cancels, since 32 MiB do not hold both.
