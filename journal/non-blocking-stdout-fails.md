# `--output -` fails if the reader of a non-blocking pipe pauses

**Found by** a tester (a model).

**Cause.** `fwrite` reported `EAGAIN`, which counted as an error.

**Fix.** Every command's stdout is written with `write`, which waits in `poll` while the pipe is full.

**Test.** `a_reader_of_a_non_blocking_pipe_may_pause` in `tests/test_output_consumers.py` failed without the fix.
