# An empty option took the next argument (CL3)

**Found by** the clients tester (a model). `ingest --batch-id=$UNSET --retract` inserted the records as batch "--retract".

**Cause.** The check for empty values ran after CLI11 had taken the next argument.

**Fix.** `--option=` is refused before parsing. So is a separate value that starts with `--`, which an unquoted unset variable
gives.

**Cost.** A value that starts with `--` must follow an `=`.

**Test.** `test_option_without_a_value_does_not_take_the_next_option`, `test_python_refuses_an_empty_run_id` in
`tests/test_command_errors.py` failed without the fix.
