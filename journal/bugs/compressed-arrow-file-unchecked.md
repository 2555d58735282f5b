# A damaged .arrow.gz was accepted (CL18)

**Found by** the clients tester (a model). A flipped bit was stored although the gzip checksum was wrong.

**Cause.** The reader stopped before the end of the input, where the checksum is verified.

**Fix.** An Arrow file is decompressed wholly before it is read, and a stream is read to its end.

**Cost.** A compressed or piped Arrow file needs its size under `TMPDIR`, as Parquet does.

**Test.** `truncated_compressed_arrow_file` in `tests/test_ingest_misreads.py` failed without the fix.
