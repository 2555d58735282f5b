# Two reports of a flow in separate ingests count twice (part of N18)

**Found by** a review of the recorded limits, and an input tester (models). Google Cloud's two reporters, Zeek's unnamed `conn_long` and
Suricata's `netflow` events were refused only within one ingest. A follower's commits are separate ingests.

**Cause.** The dataset has neither the reporter, the `uid` nor the event type.

**Fix.** The file registry keeps 128 rows of `ConnectionRegistry` for each day and log, and all rows of a later ingest are compared with them.
For Suricata a row is an hour of one exporter, so the comparison is complete up to five exporters, and a sample beyond. For Zeek the longest connections are kept,
since `conn_long` repeats all of those. For Google Cloud the hash selects them, so every ingest selects the same ones. Each row has the undo key
of its batch. The registry's guard orders concurrent ingests. `--skip-stored` uses it for one commit attempt and then only reads the samples
again, since frequent small ingests would make a long one repeat its upload without end.

**Bugs of the first fix**, found by a tester of the readers (a model). Rows with a negative `sign` did not remove their connection. After
`add-column duration_ms`, a row conflicted with its own sample, which had its counters in place of a duration. The samples of 1,000 days
exceeded a leader of 32 MiB, so an ingest now compares its latest 256 days.

**Rejected.** Remembering only that the dataset has both reporters refuses every ordinary Google log, which has `DEST` for inbound traffic.

**Still open.** Repeated connections that are all outside the sample. An exact comparison needs about 16 bytes for every connection, for as long
as the records live, and the registry never forgets an entry. What 0.4.0 stored is not remembered.

The samples also stay in the leader's buffer, which is flushed by entry count, so a leader of 32 MiB refuses ingests once about 1,000 days of
full samples are buffered. Flushing by size is left to try; `test_the_traffic_samples_of_ten_datasets_fit_a_small_leader` is an expected failure.

**Cost.** 4 KiB of registry for each day and log, rewritten by an ingest that changes it. After a deletion, an expiry, the retraction of Suricata events, or the undo of
several batches that share an hour or a connection, the other report needs `--store-type`.

**Tests.** `tests/test_ingest_repeated_traffic.py`. The `unsampled` cases of `tests/test_open_readers.py` are expected failures.
