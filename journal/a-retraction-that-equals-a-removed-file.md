# A retraction that equals an undone or replaced file was ignored

- **Found by:** a registry tester (a model), in the fix for logs that were corrected before `cluster finalize`.
- **Symptom:** after a merged file was replaced by its parts and then retracted, `--skip-stored` stored only the new
  rows of a grown part, with status 0.
- **Cause:** `RetractionIndex` omitted each retraction with a content key, and that key outlives an undo.
- **Fix:** that rule is deleted. Before `cluster finalize`, the successor entry of a version tells which retractions
  preceded it. This also lets a log grow that was corrected then with several files of retractions, which was refused.
- **Cost:** it caused [the refusal of live logs](retraction-of-other-file-refuses-log.md), which is fixed.
- **Tests:** `test_a_grown_log_is_refused_after_a_retraction_that_equals_a_removed_file`,
  `test_only_a_retraction_after_a_correction_before_finalize_refuses_the_log`.
