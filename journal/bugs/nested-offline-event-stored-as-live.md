# A nested `type: "offline"` is stored as a live link

**Found by** a tester (a model). `"notification": {"type": "offline"}` or `"disconnected"` was ingested without an error.

**Cause.** The fix for [unrelated nested types](unrelated-nested-type-refused.md) ignored every state word there, and not only `off`.

**Fix.** Only the values that any setting can have are ignored, such as `off`, `false`, `0` and `disabled`.

**Cost.** An unrelated nested `type` of `failed` or `inactive` needs `--set sign=1`.

**Test.** `nested_type_offline` and `nested_kind_disconnected` in `tests/test_ingest_dialects.py`.
