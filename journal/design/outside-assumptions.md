# What the code assumes about etcd, Parquet, OpenSSL and fsync

The tests show that the code works with these components on a healthy machine. They do not show that it relies only on what the
components promise. So each assumption was listed from the code and compared with the component's own documentation, source or
issue tracker. Five were wrong. A row marked *read* was checked only by reading the code, with no source opened and no experiment.

## etcd 3.4.16

| Assumption | Source | Outcome |
| --- | --- | --- |
| An acknowledged write is durable. | API guarantees; issue 14370; the changelog of 3.4.21 | **Wrong for one member**, the default. See below. |
| Leases and watches behave as documented. | API guarantees | Neither is used. The leader's lease is a key that is polled, and safety rests on a comparison in every transaction. |
| A transaction without writes is linearizable. | `isTxnSerializable` in `v3_server.go` | Only if it has a read that is not serializable: one with comparisons alone is answered locally. `confirm_leadership` holds because its failure branch reads the lease. A comment now says so. |
| A request may have 1.5 MiB and 128 operations by default. | `embed/config.go` | Holds. A transaction carries at most 512 KiB of values and 100 entries, and the supervisor raises the operation limit for split deletions. |
| The gateway refuses a response above 4 MiB. | The changelog of 3.4.17 lifts it | Holds. Pages shrink on that error. |
| Compaction never lowers the revision. | Issue 17780 | A crash during a compaction at a revision that only deletes does lower it. Tercet is not affected: each transaction that changes a key also puts its lane, renewal or leader key. |
| A paged read keeps its revision. | API guarantees | Until a compaction, which the leader skips while it reads. The supervisor's compaction after an exceeded quota does not wait, and would fail that read. |
| etcd promotes only a learner that has caught up. | `readyPercent` in `server.go` | 90% of the log is enough for etcd. The supervisor already waits for all of it. |
| The log's frames have a 56-bit length and 3 bits of padding. | `wal/encoder.go` | Holds. The format is internal to etcd, so the version is pinned, and `raft_log_test.cpp` reads real logs. |

### One member replies before its fsync

With `fdatasync` delayed by 400 ms through `strace`, four puts to a single member were acknowledged in 4 to 13 ms. A linearizable
read straight after each took 860 to 880 ms. A power loss in between would undo a submitted batch, an opened round or a job's
outcome. The workers' commit records would reveal a lost ingest, but only `cluster recover` would restore it. No fault test saw
this, because a killed process leaves its writes in the page cache.

| Option | Verdict |
| --- | --- |
| Upgrade to 3.4.21 | conda-forge's newest build is 3.4.16. |
| Wait only before commit records are sent | Covers ingests, but not the other callers of `commit_writes`. |
| Follow each commit with a linearizable read | Chosen. etcd releases the read in a later turn of the loop that writes the log. |

Medians of 30 commands on three workers, in three alternating runs:

| Command | Before | After |
| --- | --- | --- |
| `ingest` of one row | 38.0, 41.6, 39.9 ms | 40.8, 43.9, 39.6 ms |
| `percentiles` of that dataset | 34.0, 36.2, 33.4 ms | 40.4, 44.2, 44.8 ms |

`durability_test.cpp` suspends etcd's `fdatasync` through seccomp. Without the fix, 7 of its 8 writes returned meanwhile.

## Parquet

The sources are `parquet.thrift` and `Encodings.md` of the format's repository.

| Assumption | Outcome |
| --- | --- |
| Statistics order unsigned integers as unsigned, and strings and fixed-length values bytewise. | Holds: the order of Tercet's words is the same. |
| Bounds may be omitted. | Holds. They are omitted, never truncated, for values above 128 bytes, and for a row group with a NaN. |
| A minimum of zero may be written as +0. | **The format asks for -0.** No reader can go wrong, since Tercet stores no -0. The writer now follows it. |
| `sorting_columns` is optional. | Holds. It is not written, so readers cannot skip a sort of their own. |
| A delta block has 128 values in miniblocks of 32; the last miniblock is padded, and unused ones have a width but no body. | Holds. Padding bits are not always zero, which readers must accept. |
| A dictionary page precedes its data pages, which start with the bit width and have no length prefix. | Holds. |
| Page sizes and value counts fit 32 bits. | Holds: a page is one block, at most 1 MiB. |
| Every logical type sits on a physical type that allows it. | *Read.* The export tests load each type with Arrow and DuckDB. |

The newest format also asks for `nan_count` on floating-point columns. It is not written.

What the format allows is not what readers implement. Commit `ba0d6bc` wrote addresses in `DELTA_BYTE_ARRAY`. Arrow, DuckDB 1.1.3 and
Spark 4.1.2 read those files, but Polars 1.44 refused them, so `a00aced` replaced that encoding.

## OpenSSL 3.6

| Assumption | Source | Outcome |
| --- | --- | --- |
| Loading a private key checks it against the certificate. | `SSL_CTX_use_certificate` | **Only for the same algorithm.** An Ed25519 key beside a P-256 certificate was accepted at start-up. It is now refused. |
| The error queue must be empty before each read and write. | `SSL_get_error` | Holds: both clear it. |
| A repeated write may move its buffer, but not change its bytes. | `SSL_write` | Holds. `ResponseWriter` gathers the same bytes again. It can add more after them, where the manual asks for the same length; OpenSSL refuses only a shorter one. |
| A handshake with a pre-shared key counts as resumed, and the callback may offer no key. | `SSL_CTX_set_psk_use_session_callback` | Holds. The manual wants the identity kept until the handshake ends, and the code keeps it only until the thread's next call. It relies on OpenSSL copying it. |
| Read-ahead hides buffered bytes from `poll`. | *Read* | Every request and response is read before the code waits. |
| Verification checks the chain, dates and purpose, but no host name. | *Read* | Intended, and stated in `docs/internals/protocol.md`. |
| An end of stream without `close_notify` is harmless. | *Read* | Holds: frames have lengths. |

## fsync

| Assumption | Source | Outcome |
| --- | --- | --- |
| After a failed fsync, another one proves nothing, and the lost bytes stay readable. | PostgreSQL's wiki, "Fsync Errors" | Segments and exported files are deleted. **The commit log kept the bytes**, so a worker that restarted before the retry reported them as durable. It now truncates them. |
| Every file system can fsync a directory. | PostgreSQL's `fsync_fname_ext` | **Wrong:** some answer `EINVAL`, which failed every export to them. It is now accepted for directories. |
| A descriptor opened after a writeback error still reports it. | `errseq_sample` in Linux | Holds unless another call has reported it. Paced writes do, and throw. |
| `sync_file_range` and `O_DIRECT` make nothing durable. | Their manual pages | Holds: an fsync follows both. |
| A new or renamed file needs an fsync of its directory, and a new directory one of its parent. | *Read* | Holds for segments, commit records, exports and configuration. Staged parts are not synced by name, and are recomputed if lost. |
| A file may be overwritten once `sendfile` has returned. | `sendfile(2)` | Not until the peer has read it. A scratch file is reused only after its output is released, and a late reader fails the chunk's checksum. |
