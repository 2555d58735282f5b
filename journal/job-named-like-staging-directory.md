# An export deletes a nested one whose job is named like a staging directory

**Found by** a tester (a model). An export to `DIR` deleted `DIR/_staging-0123456789abcdef`, which a job of that name had written. So it did in a bucket.

**Cause.** A staging directory was recognized by its name alone.

**Fix.** A directory with a manifest, a lock or a staging directory of its own is another export, and is kept like any other subdirectory.

**Cost.** Its parent is replaced in place. An exporter still refuses such a name to a role token.

**Test.** `an_export_keeps_a_nested_export_that_is_named_like_a_staging_directory` in `tests/test_export_other_jobs.py` failed without the fix, for both kinds of output.
