# A long partition value failed the export after its shuffle (JB15, RV14, IN16)

**Found by** the jobs tester, the input tester and the design reviewer (models). A valid label of 250 bytes gave "File name too
long".

**Cause.** `NAME=VALUE` was used as a directory's name whatever its length.

**Fix.** A name over 255 bytes is cut and ends with its hash. The manifest has the full name, and `ingest` restores it. Refusing
such labels when planning was rejected: it would refuse tables whose long labels never occur, and cannot cover string columns.

**Cost.** Other readers see the shortened value.

**Test.** `test_partition_values_longer_than_a_file_name` in `tests/test_export_limits.py` failed without the fix.
