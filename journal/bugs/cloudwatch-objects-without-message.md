# CloudWatch objects without a message failed the ingest

**Found by** a tester (a model) that compared releases. 0.2.0 read files with a page token, or an event whose message is absent
or null.

**Cause.** The fix of IN1 took any object with a value for a record of another format.

**Fix.** An object with only nulls and CloudWatch's own metadata is counted as a blank row.

**Cost.** None.

**Test.** In `tests/test_ingest_misreads.py`, `page_token_after_events` and `events_without_message` failed without the fix.
