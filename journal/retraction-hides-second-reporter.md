# A retraction hides the second reporter of a Google Cloud connection

**Found by** the ingest tester (a model).

**Symptom.** A file has a connection's `SRC` and `DEST` reports of 1,000 bytes each, and a small entry with its `sign: -1` row. The ingest exits with 0 and stores 2,000 bytes. Without the two small rows it is refused. A regression of 93c8c95e.

**Cause.** `check_connection` returns if any row is a retraction, and Google's key has only the endpoints, for all intervals.

**State.** Open, no fix tried.

**Test.** `test_a_retracted_entry_does_not_hide_the_second_reporter` in `tests/test_open_registry_finds.py`, an expected failure.
