# An incremental sort in key windows failed its verification

**Found by** an independent check (a model), in 4 of 15 histories, and again by the core tester (a model).

**Symptom.** A night after the loss of exported files, or a `batch repair`, failed with "the input has record_count=28073, but the parts account
for 24421". Nothing wrong was published.

**Cause.** Two adjacent windows both read the rows of their boundary's key, so each counts only a half-open range of keys as its input.
A sort that keeps some rows of a day returned from `add_totals` before that restriction, and so counted those rows twice. The output was right.

**Fix.** Such a sort restricts its routed rows to the same range.

**Test.** `test_key_windows_count_late_rows_and_those_of_missing_files_once` in `tests/test_incremental_sort.py`.
