# `None` and `nan` became devices that joined components

**Found by** the clients tester (a model). Python writes these texts for a port without a neighbor. Two separate links then counted as one component.

**Cause and fix.** The names of an absent device lacked them. Rows with exactly `None` or `nan` are now skipped and counted. Unlike the other
absent names, they match in that letter case only: `NAN` is an airport code and `Nan` a province, and sites are named after both kinds.

Skipping the text `NaN` too was undone: the case `nan_device` of `test_values_keep_their_meaning` requires that this JSON string stays a name.

**Test.** `test_the_missing_value_of_python_is_no_device` in `tests/test_ingest_readings.py`.

**Cost.** A device that is really named `None` or `nan` must be renamed.
