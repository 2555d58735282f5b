# `cluster wait` missed a dead worker with a token's directory from a URL (OPS6)

**Found by** operations tester (a model). It said that the cluster is healthy, and `cluster status` listed no worker.

**Cause.** The workers came from the leader only if the layout had no directory, but this directory has a URL's layout.

**Fix.** They come from the leader whenever the layout has only coordinators, which repairs existing directories too.

**Cost.** None.

**Test.** `test_a_token_directory_from_a_url_notices_a_dead_worker`.
