# A file of release 0.3.1 is reported as undone when it grows a second time

**Found by** reading (by a model).

**Symptom.** After `cluster finalize`, a file that 0.3.1 stored grows, and its new rows are stored. At its next growth it is refused, since "its records 1
to 200 were undone or retracted". Following that error stores them twice.

**Cause.** The first ingest has no version in the registry, and a range that no version covered counted as removed.

**Fix.** Such a range counts as stored once, which the ingest that omitted it has verified.

**Cost.** A later undo of the ingest of 0.3.1 goes unnoticed, as in 0.4.0.

**Test.** `test_a_file_of_an_earlier_release_grows_twice_after_finalize` in `tests/test_ingest_checksum.py`.
