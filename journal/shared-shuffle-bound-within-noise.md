# A test's bound on a shared shuffle lay within its noise

**Found by** lead developer (a model). `test_sorts_with_one_order_share_a_shuffle[fields2]` failed once on a loaded host, with a
ratio of 1.401 against a bound of 1.4.

**Cause.** The ratio varies between runs on equal data: 1.311 to 1.359 in 24 runs, and 1.325 to 1.357 in 25 runs of the code of
0.2.0. Presumably the chunks' sizes depend on how the threads divide the scan.

**Fix.** The bound is 1.5, which is weaker. Sorts that share no shuffle send 3 times as much, so they still fail it.

**Cost.** None.

**Test.** That test
