# A counter whose name ends in an attribute is not scaled

**Found by** the readers and disks tester (a model).

**How it shows.** With `--apply-sampling-rate`, `bytes` is multiplied, while `frames_vlan10` and `rx_mbit_port1` are stored as written, with exit
status 0. `frames` alone is refused. 0.4.0 does not scale them either.

**Cause.** `classify_column_name` decides by the last word, unless another is in `kMeasureWords`. Unknown words before an attribute are ignored.

**Fix.** A numbered attribute that selects traffic, such as `vlan10` or `port_443`, makes the name unknown unless all its other words are known.
The measure words include frames, bit units and rates. An unknown column fails a multiplied row until an option names it.

**Limit.** An unknown word before an attribute without a number is still taken for an attribute, since `retransmits_port` has the form of `backend_port`.

**Cost.** Names such as `backend_port2` need `--no-scale-column`.

**Test.** `column_names` and `unknown_role` in `tests/test_ingest_sampling.py`.
