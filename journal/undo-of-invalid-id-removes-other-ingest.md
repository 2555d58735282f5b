# An undo of an invalid batch ID removes another ingest (WH4, open)

**Found by** tester of the remaining leads (a model). `dataset undo` of a batch ID that is not UTF-8 removes an ingest whose ID
has U+FFFD there.

**Cause.** An ingest stores the ID's bytes, but the undo's JSON replaces invalid ones.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure `invalid_id` in `tests/test_ambiguous_input.py`.
