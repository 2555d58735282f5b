# An omitted `--threads` was reset

OP23, found by an operations tester (a model).

**Symptom.** `cluster up --workers N` or `--memory` replaced an earlier `--threads` by the default. `cluster init`
likewise gave new workers the default.

**Cause.** The layout held only each worker's resulting count.

**Fix.** It records `requested_thread_count`, which both commands apply. In a release's layout, a count other than the
default is taken for it.

**Tests.** `test_up_keeps_an_omitted_thread_count`, `test_init_keeps_an_omitted_thread_count`.
