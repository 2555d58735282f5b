# An unrelated nested `type` is taken for a link's state (WF3, WF4)

**Found by** tester of the last fixes (a model). After the fix for [nested down events](nested-down-event-stored-as-live.md),
`"fec": {"type": "off"}` was refused. `data.link.enabled: false` was still stored as a live link.

**Cause.** Words such as `off` counted in any nested `type`, and the whole path was compared with `link.enabled`.

**Fix.** Only event words, such as `link_down`, count in a nested `type` or `kind`. Only the last two keys of a path are compared.

**Cost.** It caused two bugs: [`offline` was stored](nested-offline-event-stored-as-live.md), and
[`poe.port.enabled` was refused](port-feature-taken-for-link-state.md).

**Test.** The `nested_*` cases in `tests/test_ingest_dialects.py`.
