# Output rows were multiplied by their sampling rate again

QL7, found by the clients tester (a model).

**Symptom.** A retraction from `read_output` had 1,000 times the bytes of its record.

**Cause.** A custom schema with a collector's field names makes the output look like that collector's file. Only exports and
`flow` were exempt.

**Fix.** `read_output` marks its batches in their Arrow metadata, and a marked table is exempt. The pandas metadata repeats the
marker as an attribute, which pyarrow 25 carries through `to_pandas`, `from_pandas` and `to_parquet`.

**Still open.** Rows that lost the marker, as in a `merge` or a text file, cannot be told from the collector's, and are converted with a note.

**Failed attempt.** Recognizing output by its columns and an `int8` `sign` left a collector's retraction unscaled (WL1).

**Cost.** None.

**Test.** `test_ingest_dialects.py`: `output_rows_are_not_multiplied_by_their_sampling_rate_again`.
`test_output_round_trip.py`, whose case `merge` is an expected failure.
