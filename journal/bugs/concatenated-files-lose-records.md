# Concatenated Arrow and Parquet files lost records (CL17, RV4)

**Found by** the clients tester (a model) and the design reviewer (a model). `cat a b | tercet ingest D -` stored only one file,
with exit status 0.

**Cause.** The Arrow reader stopped at the first end-of-stream marker. The Parquet reader applied the last footer to the first
file's bytes.

**Fix.** Both look for one file's closing magic number followed by the next one's, and refuse the input. For Parquet only the
bytes between the last column chunk and the footer are searched; an earlier boundary fails to decode. Nothing may follow an Arrow
stream.

**Cost.** An Arrow file is read twice.

**Test.** `test_concatenated_files` in `tests/test_ingest_properties.py` failed without the fix.
