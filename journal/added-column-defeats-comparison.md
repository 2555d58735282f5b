# After `add-column`, a retraction cancels nothing, and another file is skipped (N22)

**Found by** a review of the journal and the docs (by a model).

**Symptom.** 100 retractions stayed unmatched. A file that differed only in the new column counted as a repeat.

**Cause.** The stored records have the default, and files were compared only by the earlier schema.

**Fix.** The retraction is refused with the `--set` options that it needs. `--skip-stored` reads the stored file, if it
still exists, and refuses a file that differs from it. Otherwise the skipped file is named.

**Cost.** None.

**Test.** `test_a_retraction_needs_the_default_of_an_added_column` in `tests/test_ingest_file_rules.py`.
