# A shuffle test depends on the tests before it

**Found by** lead developer (a model). `test_producer_is_lost_in_the_middle_of_a_read` timed out once, because `worker-0` never
read a shuffle.

**Cause.** It shared its cluster with two tests that inject a read error. In 3 of 109 such injections the leader took the source
for damaged, and gave that worker no task of the next sort. The penalty lasts 20 s.

**Fix.** The test has its own cluster. It passed 60 of 60 runs; unchanged, it also passed 40 of 40.

**Cost.** None.

**Test.** That test, in `tests/test_shuffle.py`.
