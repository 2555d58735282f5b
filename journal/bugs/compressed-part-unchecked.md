# A compressed part is not compared with its manifest (WH1)

**Found by** tester of the remaining leads (a model). `ingest` of an export accepts a compressed part that is empty, or was cut
before its compression.

**Cause.** Only an uncompressed part's size is compared, and no record count.

**Fix.** A compressed part's decompressed size is compared with `size_bytes`.

**Cost.** Compressed parts are decompressed once more, on one thread, before the ingest starts. A part that was edited before its
compression is refused, like an uncompressed one.

**Test.** In `tests/test_ambiguous_input.py`: `truncated_compressed_part`.
