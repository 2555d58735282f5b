# Memory and history can grow in the control plane (open)

K21, recorded from earlier trials by a model, and review lead 7. Neither was reproduced or fixed for this release, and
neither has a test.

- etcd's leader keeps all raft entries while members rejoin less than 30 s apart, and frees them afterwards
  ([nights.md](nights.md)).
- An uncapped coordinator once grew from 34 to 54 MiB in seven batches. That was not measured again.
- `MetadataStore` skips a compaction while any read is in progress, so constant readers let etcd's history grow. The
  proposed fix is to compact up to the revision at which the oldest running read began.
