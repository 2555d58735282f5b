# A down event in a nested `type`, `kind` or `enabled` key is stored as a live link (WE2)

**Found by** tester of the follow-up fixes (a model). `"notification": {"type": "link_down"}` was ingested without an error.

**Cause.** The fix for refusals of unrelated keys, such as `poe.enabled`, skipped these three names.

**Fix.** Only `enabled` is skipped, unless it belongs to `link`, `interface` or `port`.

**Cost.** None.

**Test.** The `nested_*` refusals in `tests/test_ingest_dialects.py`.
