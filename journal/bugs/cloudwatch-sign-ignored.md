# A sign beside a CloudWatch message was ignored (IN2)

**Found by** the input tester (a model). Retractions were stored as insertions.

**Cause.** Only `message` was copied to the temporary file of embedded rows.

**Fix.** Each copied row starts with its sign, from the same table row or an enclosing JSON object, and `--map sign=` applies. The
layout is passed to the text reader instead of being detected again.

**Cost.** None.

**Test.** `sign_beside_csv_message`, `sign_beside_json_message` in `tests/test_ingest_misreads.py` failed without the fix.
