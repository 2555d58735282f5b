# No fix is possible: a job can read an ingest without a receipt (K10)

**Recorded by** the independent checker (a model). The brief says that a job reads exactly the records acknowledged before it starts.

The leader cannot know whether a receipt has arrived. Two runs that differ only in whether the network drops the receipt look the same to
the cluster. In one of them the client has its receipt, so a job that starts next must read the records; it therefore reads them in both.
A confirmation by the client only moves the question to that message.

So an ingest counts as acknowledged when the leader may send the receipt: its commit record is in two failure domains. A job reads nothing
earlier than that, reads an ingest wholly or not at all, and reports its sequence. Repeating the batch ID returns the lost receipt.
`test_no_job_reads_a_batch_with_one_commit_record` and the independent check cover this.
