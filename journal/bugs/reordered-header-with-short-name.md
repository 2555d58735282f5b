# A reordered second header was stored, and shifted later rows (PL12)

**Found by** the third clients tester (a model).

**Cause.** One short name, such as `id`, turned the check off.

**Fix.** Only a header whose names are all short does.

**Cost.** None.

**Test.** `reordered_header_with_short_name` in `tests/test_ingest_misreads.py` failed without the fix.
