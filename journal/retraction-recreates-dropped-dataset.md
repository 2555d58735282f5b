# A retraction that overlaps a drop creates a dataset (CO5)

**Found by** core tester (a model).

**Symptom.** `ingest NAME FILE --retract`, without `--schema`, is uploading while `dataset drop NAME` commits. Both
succeed, and the dataset exists again, with only retractions. Either serial order leaves no dataset.

**Cause.** Only the client checks that the dataset exists, once, before its upload (`src/cli/files/ingest.cpp`). The
commit does not require the dataset that the client saw, and creates a missing one.

**Test.** `test_retraction_that_overlaps_a_drop_creates_no_dataset` in `tests/test_open_core_finds.py`.

**Status.** Open.
