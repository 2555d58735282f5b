# Output rows were multiplied by their sampling rate again

QL7, found by the clients tester (a model).

**Symptom.** A retraction from `read_output` had 1,000 times the bytes of its record.

**Cause.** A custom schema with a collector's field names makes the output look like that collector's file. Only exports and
`flow` were exempt.

**Fix.** A typed table with exactly the dataset's columns, an `int8` `sign` and any `rank` is exempt too. Without `sign` it cannot
be told from the collector's, and is converted with a note.

**Cost.** None.

**Test.** `test_ingest_dialects.py`: `output_rows_are_not_multiplied_by_their_sampling_rate_again`.
