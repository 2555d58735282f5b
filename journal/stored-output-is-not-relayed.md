# `export` of a stored output fails if the client reaches no replica (N41)

**Found by** the developer who added [the relay](unreachable-majority-aborts-export.md) (a model), as its limit.

**Cause.** The leader relayed only streamed parts. `--output -` used no relay at all.

**Fix.** The leader also relays a stored part, once each of its replicas has failed the client. `--output -` uses the relay after a worker has failed it.

**Cost.** A field of feature version 7 in `RelayPartRequest`, so stored parts are relayed only after `cluster finalize`.

**Test.** `tests/test_export_relay.py` failed without the fix.
