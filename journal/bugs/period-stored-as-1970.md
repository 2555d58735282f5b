# A pandas Period was stored as a time in 1970

QL9, found by the clients tester (a model).

**Symptom.** 2026-01-05 10:00 became 1970-01-01 00:08:11.

**Cause.** The extension type was ignored, so a count of hours was read as milliseconds.

**Fix.** A stored field of that type is an error that names the conversion.

**Cost.** A Period can no longer be stored as its ordinal without a cast.

**Test.** `test_ingest_dialects.py`: `period`, `a_period_in_a_data_frame_is_refused`.
