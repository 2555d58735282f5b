# Tests took an exporter's first log line for its start

**Found by** a maintainer (a model), and by a review of the other tests. The first line of a restarted exporter is not always "started", which the tests asserted.

**Cause.** The tests were wrong. The exporter's thread that removes replaced exports starts before that line is logged, and can log first.

**Fix.** 829e95c8 made two helper functions read the log up to "started". Two more tests had the same assumption, and now do the same.
`test_a_machine_waits_for_a_witness_of_the_later_export` expected its warning in the line after "started", and would have waited for ever if the
warning came first. It now accepts the two lines in either order.

**Test.** `tests/test_missed_publications.py`, `tests/test_export_private_directory.py` and `tests/test_export_limits.py`.
