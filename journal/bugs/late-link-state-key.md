# A late JSON down event was stored as a link (NL11)

**Found by** the second clients tester (a model). It took a `state` key that first occurs after 256 KiB.

**Cause.** State fields were chosen from the sampled keys.

**Fix.** Every listed state name is selected in JSON. A late key that only ends in `state`, `status` or `event` is still just
noted as not stored.

**Cost.** None.

**Test.** `late_state_key` in `tests/test_ingest_misreads.py` failed without the fix.
