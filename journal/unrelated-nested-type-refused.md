# An unrelated nested `type` is taken for a link's state (WF3, WF4)

**Found by** tester of the last fixes (a model). After the fix for [nested down events](nested-down-event-stored-as-live.md),
`"fec": {"type": "off"}` was refused. `data.link.enabled: false` was still stored as a live link.

**Cause.** Words such as `off` counted in any nested `type`, and the whole path was compared with `link.enabled`.

**Fix.** Only event words, such as `link_down`, count in a nested `type` or `kind`. Only the last two keys of a path are compared.

**Cost.** `poe.port.enabled: false` has the form of `remote.port.enabled: false`, so it is refused too, with the key's name (WG2).

**Test.** The `nested_*` cases in `tests/test_ingest_dialects.py`.
