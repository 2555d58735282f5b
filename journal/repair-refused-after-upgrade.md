# A repair was refused after an upgrade

A lead of the storage and operations testers (models).

**Symptom.** `batch repair` refused every batch of 0.2.0, although its snapshot was held for that purpose.

**Cause.** A repair replays the original plan, which another version's planner may not derive.

**Fix.** Such a repair runs the incomplete jobs whole, on the same snapshot and seed. A manifest of 0.2.0 has no `generation`, so its
`submit_unix_ms` now orders it; otherwise the repair would replace a later export. Migrating the planning inputs was rejected: the
part names have changed, so every part is written anyway. 0.1.0 had no repair, and its batches are still refused.

**Failed attempt.** As an ordinary batch, a reattached repair replaced a later export (WL4). It now keeps the original's `submit_unix_ms`
and a repair's checks. The next upgrade must also carry the original's `generation`, which 0.2.0 lacks.

**Cost.** The whole job runs, and its manifest has the repair's batch ID.

**Test.** `test_recomputed_parts.py`: `an_export_from_before_an_upgrade_is_repaired_unless_a_later_one_replaced_it`.
