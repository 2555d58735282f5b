# An export of 0.3.x could not be repaired after an upgrade

**Symptom.** `batch repair` failed with `DIR now holds the export of job "export.0"`, which named the job being repaired.

**Cause.** Another release cannot replay the plan, so the repair runs the job whole, under a new export ID. Its generation is then the
original's submit time, which is below the generation in the original's manifest. The tests that simulate an upgrade delete
`generation` from the manifest, as 0.2.0 wrote none, and so missed it. The first fixture with a real export of 0.3.1 showed it.

**Fix.** A repair is not replaced by an export with its own `submit_unix_ms`.

**Test.** `test_member_lists_index_files_and_an_export_of_the_release_stay_usable`.
