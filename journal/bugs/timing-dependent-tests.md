# Tests whose outcome depended on timing

**One copy after a decommission.** The test counted every segment file on the remaining workers. Its ingests make 53 to
71 small segments, and an automatic compaction starts at 64. With a compaction forced beside the decommission, some file
had one copy at some moment in 13 of 42 runs. In all 42, every input or every output of the compaction always had two
copies, so the product was right. The test now counts the segments that the catalog lists, which also detects a
segment with no copy.

**Retries on 64 workers without a fault.** The test was an expected failure whenever the leader had lost attempts, since
a late heartbeat looks like a pause. A failpoint now extends the heartbeat timeout, and any retry fails the test.

**etcd's raft log after a rejoin.** The bug showed only if 6,912 puts took less than 30 s. The member now rejoins before
each of the last four groups of 512 puts.
