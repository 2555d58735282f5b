# A counter whose name ends in an attribute is not scaled

**Found by** the readers and disks tester (a model).

**How it shows.** With `--apply-sampling-rate`, `bytes` is multiplied, while `frames_vlan10` and `rx_mbit_port1` are stored as written, with exit
status 0. `frames` alone is refused. 0.4.0 does not scale them either.

**Cause.** `classify_column_name` decides by the last word, unless another is in `kMeasureWords`. Unknown words before an attribute are ignored.

**Fix.** An attribute that can select traffic, such as `vlan10` or `port`, makes the name unknown unless all its other words are known.
The measure words include frames, bit units and rates. An unknown column fails a multiplied row until an option names it.

**Failed attempt.** The first fix covered only numbered attributes, and left `retransmits_port` unscaled. Now the words of names such as `backend_port` are listed.

**Cost.** Names such as `billing_port` need `--no-scale-column`.

**Test.** `column_names` and `unknown_role` in `tests/test_ingest_sampling.py`.
