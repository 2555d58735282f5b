# A retraction that 0.4.0 stored in several files, or after `dataset add-column`, is not noticed

Open.

- **Found by:** a registry tester (a model).
- **Symptom:** `--skip-stored` stores only the new rows of the grown log, with status 0.
- **Cause:** 0.4.0 kept one digest per file of retractions, in the schema of that time, and no list of them.
- **Attempts:** no code was tried. Parts cannot be looked up without their digests. After `add-column`, the digest of the
  file's first records in each later schema would find the entry.
- **Test:** the expected failure `test_a_retraction_in_two_files_is_noticed`. The case of an added column has none.
