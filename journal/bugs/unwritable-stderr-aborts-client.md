# An unwritable stderr aborted the client (CL10)

**Found by** the clients tester (a model). `run --output` submitted its batch and exported nothing.

**Cause.** `std::println` throws on a write error, also inside the error handler.

**Fix.** Diagnostics go through `print_diagnostic`, which ignores write errors.

**Cost.** None.

**Test.** `test_commands_finish_although_stderr_cannot_be_written` in `tests/test_command_errors.py` failed without the fix.
