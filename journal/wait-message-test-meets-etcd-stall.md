# The test of `cluster wait`'s message failed while etcd did not answer

**Found by** a CI run beside other test suites, at a load average of about 80.

**Symptom.** The first message was "3 of 5 processes are not up; metadata-0 is recovering: etcd has no quorum or does not answer", and not the killed worker's.

**Cause.** The test assumed that its kill is the only fault. etcd stopped answering a second after its start, probably from a stall of the file system: two workers also left temporary files that they had not yet renamed.

**Fix.** If the first message names `metadata-0`, the test reads on until one process is down. It expects the same exact text.

**Open**, according to a reviewer (a model). The test no longer notices a false report of `metadata-0`. It can still fail if etcd recovers just before
the first message and the coordinator does not.

**Test.** `cluster: wait_says_what_it_waits_for`
