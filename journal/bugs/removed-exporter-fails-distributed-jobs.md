# A decommissioned host's exporter failed every distributed job (YO3)

**Found by** the operations tester (a model), after another cluster reused the host.

**Cause.** The leader listed the exporters that were configured at its start, and one exporter with other credentials failed an export.

**Fix.** The leader omits the exporter of a machine whose workers are all removed. A client treats an exporter with other credentials as down.

**Cost.** None.

**Tests.** `test_the_leader_omits_the_exporter_of_a_removed_machine` in `tests/test_host_removal.py` failed without the fix.
`test_a_coordinator_and_an_exporter_with_old_credentials_are_skipped` in `tests/test_partial_start.py` covers the client.
