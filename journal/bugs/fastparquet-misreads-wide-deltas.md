# fastparquet misread integers of some exports (K5)

**Found by** the author of the Parquet encoders (a model). It misreads deltas of over 28 bits.

**Cause.** The writer avoided them only while that added under 5% to a file.

**Fix.** It always avoids them. fastparquet also drops the trailing zero bytes of any writer's fixed-size binary values; only
another column type would prevent that, and the documented type stays.

**Cost.** A column of unordered 64-bit values takes 8 bytes per row, up to 2.2 times its former size.

**Test.** `RecordWriterTest.ParquetAvoidsWideDeltas`. Its last case used to require the wide pages, and now forbids them.
