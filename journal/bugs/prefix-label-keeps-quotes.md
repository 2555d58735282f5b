# A padded prefix label kept its quotes

QL8, found by the clients tester (a model).

**Symptom.** The label in `10.0.0.0/16, "Acme"` did not equal `Acme`. It was never released.

**Cause.** The reader looked for the quote before it removed the padding.

**Fix.** It skips the padding on both sides of the quotes.

**Cost.** None.

**Test.** `test_ingest_dialects.py`: `a_padded_prefix_table_has_quoted_labels`.
