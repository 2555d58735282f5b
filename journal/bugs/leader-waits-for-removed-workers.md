# A new leader waited for decommissioned workers (H8)

- **Found by** the history tester (a model).
- **Symptom.** Seven workers shrank to three, and two control hosts restarted. The new leader asked for "4 of 7 workers" indefinitely.
- **Cause.** It counted the workers of the configuration that it had started with.
- **Fix.** The removals in the catalog are subtracted from the configured workers and from the previous recorders, so an outdated
  configuration file does not matter. A rolled-back catalog lacks later removals, and so still needs its own witnesses.
- **Cost.** None.
- **Test.** `test_decommission.py`: `new_leader_with_an_old_configuration_needs_no_removed_worker`.
