# Unpaired quotes in space-separated text lost links

**Found by** the third clients tester (a model), as a lead. The rows between two lone `"` became one field, with exit 0.

**Cause.** The fix of NL7 gave that separator quoted fields, which can span lines.

**Fix.** A row of several lines is an error if its first and last lines each have a row's field count. Refusing all such rows
was rejected, since CSV writers produce them.

**Cost.** 0.2.0 read these quotes as text; the changelog has the step.

**Test.** In `tests/test_ingest_misreads.py`, `unpaired_quotes_between_spaces` failed without the fix.
