# A test of scratch traffic counts parts that wait for the client

**Found by** lead developer (a model). `test_shuffle_beyond_memory_is_written_and_read_once` once measured 1.16 times the shuffle,
against a bound of 1.1. A client delayed by 150 ms per part gave the same figure.

**Cause.** Parts that do not fit a worker's memory go to scratch files, as designed, and the counter includes them.

**Fix.** The measured sort shuffles the same bytes but outputs one narrow column. The bounds are unchanged.

**Cost.** None.

**Test.** That test, in `tests/test_shuffle.py`.
