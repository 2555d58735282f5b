# The documents of 0.2.0 promise less than the brief

**Found by** the reviewer of the promises (a model), who listed 17 places. The numbers are those of that list.

| No. | Limit | Resolution |
| --- | --- | --- |
| 1 | Two lost domains can lose records | The brief acknowledges on two machines: [records-lost-with-all-copies](records-lost-with-all-copies.md). |
| 2 | Rollback and forced recovery | A rollback that any machine can witness is [refused](rollback-served-after-timeout.md). If every disk that saw a change is rolled back, no evidence of it exists. Results can be computed again. |
| 3 | Skipped rows, and text cut between rows | Skipped rows are counted in the receipt, and are not acknowledged. A text file cut between rows equals a valid shorter file. |
| 4 | A late repeat is stored twice | [batch-ids-are-forgotten](batch-ids-are-forgotten.md). Both ends' reports of a GCP flow are two input records. |
| 5 | A job reads an unacknowledged ingest | [Fixed](job-reads-single-commit-record.md) for one commit record, and [unavoidable](job-reads-unacknowledged-ingest.md) for a lost receipt. |
| 6 | Expired or missing data | The job reads exactly the stored records. Only the user knows what should have been ingested. `components` was the exception, and is [fixed](expiry-without-folding-changes-components.md). |
| 7, 8 | Exports | Files outside the cluster are not replicated. Several machines, NFS and mount points have no atomic exchange, so [readers are stopped](reader-mixes-two-exports.md) during a replacement. |
| 9 | Misses within `delta` | The brief promises a declared confidence, not certainty. |
| 10 | Unmatched retractions | F2 and distinct counts are those of the net vector, in which such a key is not zero. |
| 11 | Folding | It deletes cancelled records on request, so neither undo nor `isolated_device_count` can use them. |
| 12 | Estimates vary with `rounds` and the version | The brief promises one result across retries and partitionings, which holds. |
| 13 | Uncharged work | [key-windows-are-one-round](key-windows-are-one-round.md) and [uncharged-input-of-dead-worker](uncharged-input-of-dead-worker.md) |
| 14 | Faults abort jobs or stop service | The brief allows an abort. Committing without a majority could lose acknowledged records. |
| 15 | One worker exceeds the load bound | The memory cap holds: [skewed-jobs-load-one-worker](skewed-jobs-load-one-worker.md). |
| 16 | Nothing has run at 30 trillion records | No such cluster was available. The brief asks for tests with capped processes. |
| 17 | False fsyncs, CPU errors, dishonest peers | They are outside the brief's failures. |

**Cost and tests** are those of the linked fixes.
