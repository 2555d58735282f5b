# A counter whose name ends in an attribute is not scaled

**Found by** the readers and disks tester (a model).

**How it shows.** With `--apply-sampling-rate`, `bytes` is multiplied, while `frames_vlan10` and `rx_mbit_port1` are stored as written, with exit
status 0. `frames` alone is refused. 0.4.0 does not scale them either.

**Cause.** `classify_column_name` decides by the last word, unless another is in `kMeasureWords`. Unknown words before an attribute are ignored.

**Test.** `test_a_counter_whose_name_ends_in_an_attribute_is_scaled_or_refused` in `tests/test_open_reader_finds.py`.

**Open.**
