# An etcd member that starts alone proves that it has every key

## Problem

One bit in a leaf page's element count hides a record of etcd's database, and no checksum of an entry notices. The audit found that by
comparing members, so it found nothing in a member that starts alone: after a restore at another path with two databases, after two
moves, and in every cluster with one member. A job's result vanished, or a deleted batch returned.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Refuse every lone start without `--force` | Healthy moves and restores would need an operator, who has no way to check. One-member clusters stay unprotected. |
| A running hash of all keys in each transaction | 32 lanes write at once and delete by prefix. A capped leader would need every key in memory, or a read before each write. |
| A second key for each key, in the same transaction | The database is ordered by revision, so both lie in one page, and one flipped count hides both. |
| A periodic count and hash | It misses the writes since the last one, and servers stop by `SIGKILL`. |
| **Each transaction lists its operations; a count precedes each compaction** | Chosen |

Every transaction already put its lane's key, so the list costs bytes but no operation. etcd keeps about 70 s of history, and its revisions
are consecutive. For each, the audit reads the list at that revision, and checks that every put exists and every deleted range is empty. A
revision without any write is damage too. Below the compaction each key has one record, so a hidden one lowers the count. All of this
uses etcd's API. An idle leader now writes one transaction every 10 s. With one member and 700 recent ingests, `cluster up` took 1.06, 0.90 and
0.78 s, alternating with 0.42, 0.64 and 0.64 s for 0.3.1, on an overloaded host.

The first version parsed every lane key as a list, and so refused the clusters of 0.1.0 and 0.2.0, whose lane keys are empty.

## Limits

A database that lacks only its last transactions, each whole, is a correct earlier state. The workers reveal a lost ingest, as for an old disk.

The comparison of three stopped databases was to be deleted, since it parses bbolt's pages. It stays, because backups of 0.3.1 and
earlier have no seals, and each would otherwise need `--force` at another path. Where neither check is possible, a relocated member waits
for `--force`. A one-member cluster does not: it must start after its upgrade, and has seals for its whole history 70 s later.

## Tests

`tests/test_key_seals.py` hides a put, a compacted put, a deletion and whole transactions. The expected failure for two moves demanded the
hidden key back, but no running host has it. Its replacement demands the refusal, and follows `cluster recover`.
