# A retraction that overlaps a drop creates a dataset (CO5)

**Found by** core tester (a model).

**Symptom.** `ingest NAME FILE --retract`, without `--schema`, is uploading while `dataset drop NAME` commits. Both
succeed, and the dataset exists again, with only retractions. Either serial order leaves no dataset.

**Cause.** Only the client checks that the dataset exists, once, before its upload (`src/cli/files/ingest.cpp`). The
commit does not require the dataset that the client saw, and creates a missing one.

**Fix.** Such a commit has the condition `requires_dataset`, and the leader refuses it as "dropped". The field belongs to feature version 7, so it takes effect after `cluster finalize`.

**Test.** `ingest_dataset_races: retraction_that_overlaps_a_drop_creates_no_dataset`.
