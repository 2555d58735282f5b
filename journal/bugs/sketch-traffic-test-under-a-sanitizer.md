# The test of sketch traffic depended on equal worker speeds

**Found by** test auditor (a model). Under TSan, the scan of `test_sketches_send_less_than_forests_on_a_dense_graph` takes 17 to
23 s. With one worker delayed by 4 to 9 s, one of 12 runs sent 4.40 MB instead of 3.98 MB, against a bound of 4.51 MB. A plain
build failed 4 of 4 runs when one worker slept 1 s per segment. The test was not seen to fail without a delay.

**Cause.** A task that [lags by 3 s](sketch-traffic-varies-under-load.md) gives segments to a further task, which sends a further
sketch. That is intended.

**Fix.** The test starts its own cluster and arms the new failpoint `scan.skip_rebalancing`. The delayed runs then pass.

**Cost.** None in a release build.

**Test.** That test, whose data and bound are unchanged. `test_a_short_delay_adds_no_graph_sketch` covers rebalancing.
