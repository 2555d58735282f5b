# A sign=-1 directory was ignored for CloudWatch files (XC7)

**Found by** the tester of the client fixes (a model). Retractions became insertions. It came from the fix of IN2, and was never
released.

**Cause.** Embedded rows always had their own sign, which outranks a directory's.

**Fix.** The directory's sign is their default.

**Cost.** None.

**Test.** `test_sign_of_a_directory_applies_to_embedded_rows` in `tests/test_ingest_misreads.py` failed without the fix.
