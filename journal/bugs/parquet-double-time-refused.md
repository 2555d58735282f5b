# A time in a Parquet double was refused (IN8)

**Found by** the input tester (a model). 1767600000120 failed with "the exponent form omits digits".

**Cause.** Arrow rendered the exact value in exponent form, which the text parser takes for a spreadsheet's rounding.

**Fix.** A double that holds an integer of up to 53 bits is rendered in full.

**Cost.** None.

**Test.** `time_as_double` in `tests/test_ingest_misreads.py` failed without the fix.
