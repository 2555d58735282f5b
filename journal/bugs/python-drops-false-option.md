# Python dropped an option that was False (CL21)

**Found by** the clients tester (a model). `header=False` lost the first record.

**Cause.** Every `False` was omitted.

**Fix.** It is passed as `--name=false`, except for a name that starts with `no_`, where it means the default.

**Cost.** None.

**Test.** `test_python_passes_a_false_option` in `tests/test_command_errors.py` failed without the fix.
