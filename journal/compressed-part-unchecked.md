# A compressed part is not compared with its manifest (WH1, open)

**Found by** tester of the remaining leads (a model). `ingest` of an export accepts a compressed part that is empty, or was cut
before its compression.

**Cause.** Only an uncompressed part's size is compared, and no record count.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure `truncated_compressed_part` in `tests/test_ambiguous_input.py`.
