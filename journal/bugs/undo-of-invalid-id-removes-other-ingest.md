# An undo of an invalid batch ID removes another ingest (WH4)

**Found by** tester of the remaining leads (a model). `dataset undo` of a batch ID that is not UTF-8 removes an ingest whose ID
has U+FFFD there.

**Cause.** An ingest stores the ID's bytes, but the undo's JSON replaces invalid ones.

**Fix.** The command sends such an ID in the new field `batch_id_hex`. Refusing it would have left its ingest without an undo.
A job's options and `--param` values had the same fault, so that a Latin-1 filter counted other records. They are now refused.

**Cost.** None.

**Test.** In `tests/test_ambiguous_input.py`: `invalid_id` and `invalid_bytes`.
