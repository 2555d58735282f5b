# Memory can grow in the control plane (open)

K21, recorded from earlier trials by a model. Neither case was reproduced or fixed for this release, and
neither has a test.

- etcd's leader keeps all raft entries while members rejoin less than 30 s apart, and frees them afterwards
  ([nights.md](nights.md)).
- An uncapped coordinator once grew from 34 to 54 MiB in seven batches. That was not measured again.
