# A pandas index was stored as a device

QL1, found by the clients tester (a model).

**Symptom.** `,0,1` above `0,10,20` gave links from each row number to its source. It was never released.

**Cause.** The numeric header counted as a record, and a link without a source had become a skipped row.

**Fix.** A first row with an empty first field and a number is ambiguous, so ingest asks for `--header` or `--no-header`.

**Cost.** An edge list that starts with an empty device needs `--no-header`.

**Test.** `test_ingest_dialects.py`: `index_and_unnamed_fields`.
