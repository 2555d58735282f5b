# Doubles that pandas printed were refused

**Found by** a tester (a model) that compared releases. 0.2.0 read the output of `to_json(double_precision=15)`.

**Cause.** The fix of CL19 required the last digit to be correctly rounded. pandas can round a near tie the other way.

**Fix.** A fraction may differ from its double by 0.6 units in its last digit. A whole unit would admit 1.000000000000000001.
True decimals such as 0.333333333333333333 stay refused without a schema, since 0.2.0's manual makes a changed value an error;
the changelog has the step.

**Cost.** None.

**Test.** In `tests/test_ingest_misreads.py`, `double_from_pandas` failed without the fix.
