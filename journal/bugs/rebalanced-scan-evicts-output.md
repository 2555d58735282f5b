# A rebalanced scan wrote a small shuffle to scratch

Found by CI under ThreadSanitizer: `test_small_shuffle_stays_in_memory_only_with_a_spare_round` saw 235,168 bytes of scratch.

The first guess, a falsely suspected worker whose repeated task makes outputs durable, was wrong: the failure repeated in 4 of 36 batches
with no retry. When the leader moves segments from a slow scan, their new worker has two outputs. Each held a slab of 2 MiB whatever its size, and
beside its reducers a worker of 32 MiB has 2.4 MB of idle memory. So the second output was evicted.

An arena now takes its first 2 MiB in slabs of 128 KiB. None of 120 batches wrote scratch, and the least margin was 1.1 MB. The test is unchanged.
