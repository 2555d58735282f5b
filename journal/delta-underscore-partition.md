# A Delta Lake table with a partition column such as `_site` was refused (IN16)

**Found by** the input tester (a model).

**How it showed.** "The directory has no files, other than hidden and temporary ones."

**Cause.** The listing skipped every name that starts with `_` or `.`.

**Fix.** It visits such a name if the table's log lists it or a file beneath it. It costs nothing.

**Test.** `test_hidden_names_are_read_only_if_the_log_lists_them` in `tests/test_ingest_delta_history.py`.
