# A version that is stored in full supersedes no earlier one

**Found by** the registry tester (a model).

**Symptom.** A log [7, 8] is stored, and then stored in full as [7, 8, 9, 10] with a new `--batch-id`. A new file [7, 8, 30] loses
its first two rows, with status 0. Release 0.4.0 does the same.

**Cause.** `remove_superseded_versions` considers only versions with `is_appended`.

**Fix.** Open. Proposed: also consider a longer version with the same origin and samples.

**Test.** `open_registry_finds: a_new_file_starts_with_an_early_version_of_a_log_that_was_stored_in_full_again`.
