# The history checker tolerated an export's failed check

**Found by** the tester of the last fixes (a model).

**Symptom.** In `independent: snapshots_are_exact_during_undo_expiry_compaction_and_faults`, a distributed `run` exited with status 1, although every job
had succeeded. Machines with its parts were down, and the catalog was lost. The checker was changed to allow `output_errors` during such an outage,
which made it less strict.

**Cause.** The status was probably [a bug of the final check](exporter-restarts-fail-final-check.md), which needs no outage. By reading, a batch that
`cluster recover` discards during the check could also end as a report with `output_errors`, which advised a repair that cannot start.

**Fix.** The first is fixed. In the second case, the command now fails because its batch does not exist, as it does at any other time; no test forces
that order. The checker again derives the status from the jobs' states alone.
