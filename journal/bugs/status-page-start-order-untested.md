# One start order of the status page was untested

K28, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`9626653` starts etcd before the workers, so that the leader detects a rollback. The old test was wrong: it expected the leader's
message in both orders. But the other order, in which the supervisor detects the rollback, then had no test.

**Test.** `status_page: a_rollback_that_the_supervisor_detects` starts the workers first. The page must say that no coordinator
leads, name `cluster recover`, and show all rows after the recovery. It passed without a change of the product.
