# A numeric first row made spaces separate a TSV's fields

QL5, found by the clients tester (a model).

**Symptom.** `New York` became two values, even with `--separator tab`.

**Cause.** The first row alone identified an edge list, in which tabs and spaces may be mixed.

**Fix.** That no longer applies with `--separator`, or if the sampled rows have equal field counts and they or the schema have
text.

**Cost.** Links with string devices are refused if their separator changes after 100 rows; `--separator space` reads them.

**Test.** `test_ingest_dialects.py`: `text_below_numbers`, `inferred_text_below_numbers`.
