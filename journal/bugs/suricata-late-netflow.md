# Late Suricata netflow events stored nothing (IN4)

**Found by** the input tester (a model). A log without `flow` events gave 0 records and exit status 0 if other events filled its
first 256 KiB.

**Cause.** The format is chosen from the sampled keys, and no later row could contradict that choice.

**Fix.** A log that ends with `netflow` events and no flow is an error, with a command that selects them. Reading it again was
rejected, because stdin cannot be.

**Cost.** None.

**Test.** `late_netflow_events` in `tests/test_ingest_misreads.py` failed without the fix.
