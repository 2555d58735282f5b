# ranks refused protocol names and hexadecimal numbers (JB14)

**Found by** the jobs tester (a model). The manual says that its values are written as in filters.

**Cause.** Only the filter parser knew those forms.

**Fix.** Both call `try_locate_code`.

**Cost.** None.

**Test.** `test_rank_values_are_written_as_in_filters` in `tests/test_job_values.py` failed without the fix.
