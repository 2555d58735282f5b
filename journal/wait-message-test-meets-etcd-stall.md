# The test of `cluster wait`'s message failed while etcd did not answer

**Found by** a CI run beside other test suites, at a load average of about 80.

**Symptom.** The first message was "3 of 5 processes are not up; metadata-0 is recovering: etcd has no quorum or does not answer", and not the killed worker's.

**Cause.** The test assumed that its kill is the only fault. etcd stopped answering a second after its start, probably from a stall of the file system: two workers also left temporary files that they had not yet renamed.

**Failed attempt.** The test read on if the first message named `metadata-0`. A reviewer (a model) found that it then accepted a false report of that
process, and could still fail if etcd recovered just before the first message and the coordinator did not.

**Fix.** The first message must have the exact text, unless the supervisor's log shows that etcd did not answer. Only then does the test read on until that text appears.

**Test.** `cluster: wait_says_what_it_waits_for`
