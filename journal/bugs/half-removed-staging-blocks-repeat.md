# A half-removed staging directory failed every repeat (XC10)

**Found by** the tester of the client fixes (a model). It took a kill during the clean-up of a partitioned export.

**Cause.** A staged part without its list of files was an error.

**Fix.** It is no staged part.

**Cost.** None.

**Test.** `test_a_half_removed_staging_directory_blocks_no_repeat` in `tests/test_export_repeats.py` failed without the fix.
