# A sort that is planned again publishes a file that it had found damaged

**Found by** the nightly tester (a model).

**Symptom.** A kept file of a day with an unmatched retraction is damaged, and another kept file disappears during the next batch. The
incremental sort exits with status 0, and its export has the damaged rows. Release 0.4.0 publishes them even without the second fault.

**Cause.** The submission's hash check marks the day for sorting. `ExportComposer::add_kept_files` then describes all days as `lost_days`, from an
inventory without a content check, and `revise_sort_reuse` replaces the submission's entries with those. Only damage that became a gap is remembered.

**Fix.** A revision cannot make a day intact again.

**Test.** `test_a_sort_that_is_planned_again_replaces_a_damaged_file` in `tests/test_export_damage.py`.
