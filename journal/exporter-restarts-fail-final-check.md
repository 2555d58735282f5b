# A distributed `run --output` can exit with status 1 if two exporters restart in turn, although its export is whole

**Found by** the tester of the last fixes (a model).

**Symptom.** With machine-local exports, exporter A stops just after the publication. It starts 2 s later, and B then stops for 4 s. The command prints "does not hold
its whole export", and its repeat succeeds. 0.4.0 exits with status 0. This can also fail the
[history checker](checker-ignores-output-errors.md) now and then.

**Cause, by reading.** `has_lost_parts` verifies each machine once, and the single retry misses B without a wait or a repair. Both should be repeated, with a bound.

**Open.** No fix was tried, and no test is written yet.
