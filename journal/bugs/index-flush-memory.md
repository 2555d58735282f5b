# A flush of the ingest index exhausted a small leader

A leader with a cap of 32 MiB restarted during a backlog of 5,000 files. Each commit was admitted by its own memory, but the flush that follows
it had no budget. It decoded a whole shard and all its buffered entries three times, beside a checkpoint, and did not catch `bad_alloc`.

A shard is now limited to a sixth of the usable memory, a flush copies the entries of one new shard at a time, and a large commit leaves that
sixth free. A failed flush is repeated. The leader's peak `VmData`, sampled every millisecond or so:

| Files | Before | After |
| --- | --- | --- |
| 3,000 | 28 MiB | 18 MiB |
| 4,000 | 27 MiB | 22 MiB |
| 5,000 | 32 MiB | 24 MiB |
