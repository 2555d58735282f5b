# A distributed `run --output` exits with status 1 if two exporters restart in turn, although its export is whole

**Found by** the tester of the last fixes (a model).

**Symptom.** With machine-local exports, exporter A stops just after the publication. It starts 2 s later, and B then stops for 4 s. The command prints "does not hold
its whole export", and its repeat succeeds. 0.4.0 exits with status 0. This also failed the [history checker](checker-ignores-output-errors.md) now and then.

**Cause.** `has_lost_parts` verified each machine once, and the client left a failed exporter out for 10 s. The single retry after A's return therefore
missed B, and neither a wait nor a repair followed.

**Fix.** `has_lost_parts` waits until all machines of the export answer in one listing. The wait and the retry are repeated up to three times while a
retry misses an exporter, and then a repair follows. A failed exporter is [used again once it answers](silent-exporter-delays-each-job.md).

**Cost.** An export that is incomplete for another reason is checked three times while any exporter is down, and is then repaired without `batch repair`.

**Tests.** In `tests/test_export_absent_exporters.py`, `two_exporters_that_restart_in_turn_fail_no_check` failed without the fix.
`an_exporter_that_stops_once_the_other_has_returned_fails_no_check` needs a new failpoint, and covers the repetition.
