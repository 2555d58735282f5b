# A Polars Categorical column was refused (CL27)

**Found by** the clients tester (a model). It was called corrupt or unsupported.

**Cause.** Arrow cannot decode a dictionary of string views.

**Fix.** The dictionary's values are converted first.

**Cost.** None.

**Test.** `dictionary_of_views` in `tests/test_ingest_misreads.py` failed without the fix.
