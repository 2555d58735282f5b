# A port's feature is taken for its link's state (WG2)

**Found by** tester of the final fixes (a model). A link with `poe.port.enabled: false` was refused.

**Cause.** Only the last two keys of a path were compared, and `remote.port.enabled` has the same ones.

**Fix.** Below a key that names a port's feature, such as `poe` or `fec`, the keys `enabled`, `state` and `status` may be off.
Words such as `down` are still refused there, as is a disabled `link`.

**Cost.** None. The list of features is fixed; below any other key, the file is refused with the key's name.

**Test.** `nested_port_features` in `tests/test_ingest_dialects.py`.
