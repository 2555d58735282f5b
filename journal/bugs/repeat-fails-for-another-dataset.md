# A repeat failed for a segment of another dataset (PC2)

**Found by** core tester (a model). After an expiry of a link log or `compact --net`, the repeat of an intact ingest failed while
any segment of the cluster was unavailable.

**Cause.** `get_ingest_health` threw for netted records even if it had found no unavailable group of their dataset.

**Fix.** It returns `kStored` in that case.

**Cost.** None.

**Test.** `test_a_repeat_of_netted_records_ignores_the_segments_of_other_datasets` in `tests/test_copy_counts.py`.
