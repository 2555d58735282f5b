# Stored lookup tables

**Problem.** A query with a table of 1.2M prefixes took 11 to 17 s, of which its round took 0.1 s: the table was parsed several times, written to etcd and sent with the
parameters. Nine such named batches filled the result quota, and the nightly was refused.

**Design.** The leader compiles a table once into the arrays that a search uses, and stores that image as a replicated segment, so repair, scrubbing and recovery need
nothing new. A job carries only its hash. Workers copy the image to an unnamed file and map it while a task runs.

| Alternative, not built | Why not |
| --- | --- |
| The table in the catalog | Every checkpoint and recorder would copy it |
| The compact encoding, indexed by each task | Rebuilds up to 4M intervals per query |
| An index cached on the heap | Takes a fixed share of every worker's cap, used or not |
| Expanding a filter into ranges, as for a batch's tables | Bounded by the filter limits, and the leader would need the table to plan |

A key is a prefix of one address, so one search serves all headers. That first took up to 58 bytes per pair of keys, or 116 MB for two million, which a job that filters and groups
would need twice on a 256 MiB worker. Pairs of 32-bit keys are now /64 prefixes, whose intervals need no low words: 26 bytes.

**Measured** on a host with a load average of 45 to 85. `table put` of 1.2M prefixes: 2.2 to 2.6 s. Top talkers of 15 minutes: medians of 11 to 13 ms by address, 10 to 14 ms through
the table, and at most 58 ms with the first fetch. Two million rows with distinct labels (82 and 99 MB): 6 to 7 s to store, 0.3 to 0.5 s for the first query, then 20 to 33 ms.

**Left slow.** `partition_by` passes all of a table's labels to the exporter: 25 s with two million.

**The quota.** Large tables in manifests count toward a limit of their own. The tenth such named batch is still refused, with `table put` as the remedy, but no other batch is.
