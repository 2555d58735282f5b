# A job read an ingest that had one commit record (K9)

**Found by** a review of the journal, and reproduced by the history tester (a model).

**Symptom.** After the loss of etcd and one worker, recovery gave the sequence in a job's report to another ingest.

**Cause.** So that jobs run while one machine is up, the leader accepted one commit record after 1.5 s.

**Fix.** The job reads the last sequence with two records instead. The later changes have no receipt, so that snapshot is complete, and the
catalog's history is now purged only up to it. A new leader cannot tell which inherited changes have a receipt. It learns that from two
recorders, its own directory or any worker's stored position, and otherwise waits.

**Also checked.** Receipts, dataset operations and deletions already wait for two records. The cluster's seed is still served after one
wait, but it precedes the first ingest in the history, except in a cluster upgraded from 0.1.0, and every report states it.

**Cost.** If the leader changes within about 10 s of a commit and workers are up in only one failure domain, jobs wait for a second one, or
for `cluster recover --force`.

**Tests.** `test_no_job_reads_a_batch_with_one_commit_record` and `test_a_job_reads_a_dataset_whose_drop_has_one_commit_record`.
