# The test of equal shares failed once

K31, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`test_workers_hold_equal_shares` once measured shares 21% apart, before placement was rewritten. Its limit is still 15%. It passed
20 of 20 runs on a loaded host, so the failure was not reproduced and its cause is unknown.

**The change of the rebalancing test (`bea37b7`) stands.** Placement now moves groups of different sizes, so a count of files no longer
measures a share. The test requires three quarters of the worker's share in bytes. It does not cover the earlier, smaller dataset.
