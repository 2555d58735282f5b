# Overlapping reads kept etcd's history from being compacted

Review lead 7, found by the code reviewer (a model). 16 polling clients doubled the database, to 19 MiB.

**Cause.** `MetadataStore` skipped a compaction while any read was in progress.

**Fix.** Each read holds the revision that the last maintenance pass before it saw, and the leader compacts up to the oldest held one.

**Cost.** A running read retains up to 10 s of history from before its start.

**Test.** `MetadataStoreTest.CompactsHistoryDuringOverlappingReads`, against a real etcd. It also checks that a running read's revision stays.
