# A rerun on a snapshot of 0.1.0 skipped the watermark check

**Found by** the operations tester (a model), as a lead without an ID.

**Symptom.** A job whose filter started below the watermark succeeded, if an undo had followed its snapshot before the
upgrade.

**Cause.** Release 0.1.0 did not store when the watermark rose, and the migration dated it at the last deletion.

**Fix.** Each earlier snapshot gets the highest watermark that its records allow.

**Cost.** Such a rerun also needs `allow_expired` if its filter starts before the first record of a snapshot that
precedes the expiry. A catalog that 0.2.0 has already migrated keeps its dates.

**Test.** `test_a_rerun_on_an_earlier_snapshot_checks_the_watermark` in `tests/test_upgrade_retention.py`.
