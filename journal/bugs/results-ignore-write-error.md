# batch results ignored a write error (CL5)

**Found by** the clients tester (a model). On a full disk it wrote 115 of 5,000 rows and exited 0.

**Cause.** It had its own unchecked `fwrite`.

**Fix.** Every command's result goes through `write_to_stdout`.

**Cost.** None.

**Test.** `test_results_report_a_write_error` in `tests/test_command_errors.py` failed without the fix.
