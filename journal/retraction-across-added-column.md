# The retraction of a log that grew across `add-column` cancelled only a part of it (TC4)

**Found by** the clients tester (a model).

**Symptom.** The advised retraction was accepted, with or without `--set`, and left records of both signs.

**Cause.** The registry describes a grown file by its own values, although its first rows were stored with the default of the added column.

**Fix.** The growth records how many first rows differ from the default. A retraction of that version is refused, and the error says how to divide it. An ingest of the whole file ends that until its undo (SP10 and TF11, found by other models).

**Cost.** The first growth after `add-column` reads the file once more. Each later one of such a file writes one entry per schema. Earlier growths have no such entry.

**Test.** `test_a_log_that_grew_across_an_added_column_is_retracted_in_two_parts` in `tests/test_ingest_retractions.py`.
