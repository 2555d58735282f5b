# Tests could resume an ingest before it had paused

**Found by** test auditor (a model), by reading. With a delay of 400 ms after a failpoint's `unlink`,
`test_expiry_applies_to_an_ingest_in_flight` and `test_ingest_of_only_expired_records_is_refused_unless_it_is_a_repeat` timed out.

**Cause.** `once pause` deletes its file and then stops the process. The tests waited for the deletion, ran one short command and
sent SIGCONT. A client that was preempted in between stopped afterwards, and was never resumed.

**Fix.** `start_paused_ingest` waits until the kernel reports the client as stopped. Both tests then pass with that delay. Three
more storage tests had the same lines, and use it too.

**Cost.** None.

**Test.** Those tests, in `tests/test_storage_retention.py` and `tests/test_storage_safety.py`.
