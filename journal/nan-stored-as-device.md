# A floating-point NaN became the device `nan`

**Found by** the third clients tester (a model), as a lead. Links without a second device were joined through `nan`.

**Cause.** Only a null marked an absent device in Parquet and Arrow files.

**Fix.** A NaN does too, and the row is counted as skipped. The text `nan` has [its own rule](python-missing-value-stored-as-device.md).

**Cost.** None.

**Test.** `link_with_nan_device` and `link_with_nan_name` in `tests/test_ingest_misreads.py` failed without the fix.
