# Whole lines of a TSV were stored as values

QL11, found by the clients tester (a model).

**Symptom.** With a schema of one string, `0<TAB>sw1` below `<TAB>host` was one value.

**Cause.** The comma is tried first, and the whole header matched, since names are compared without punctuation.

**Fix.** An unquoted header of one field does not match if it contains another separator.

**Cost.** None.

**Test.** `test_ingest_dialects.py`: `index_and_one_field`.
