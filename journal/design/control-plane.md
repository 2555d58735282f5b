# Leader election, fenced writes and the etcd supervisor

Figures are from one VM shared with unrelated work (load average 70 to 150 on 32 cores), three runs each.

## Election: a renewed key instead of an etcd lease

The goal was a failover stall under 5 s, without spurious failovers on an oversubscribed host.

| Option | Problem |
| --- | --- |
| etcd lease (not built) | The shortest TTL is 2 s at usual election timeouts, and a new etcd leader extends every lease. Losing both leaders then costs an election, the TTL and the extension: about 5 s by arithmetic. A restarted lone coordinator would also wait for its own lease. |
| A key that the leader rewrites, watched by standbys (chosen) | Four small writes a second. |

Standbys count answered polls, not seconds, so whatever slows the leader's renewals slows their count too. Their takeover
is a compare-and-swap on the renewal, so it loses to a renewal that is merely queued behind a slow fsync.

Time from the fault to the end of the next `tercet ingest`, with a lease of 20 polls:

| Fault | Kill | Pause |
| --- | --- | --- |
| coordinator leader | 0.59-0.84 s | 3.14-3.22 s (the client's 3 s timeout) |
| etcd leader | 0.90-1.62 s | 1.58-1.60 s |
| both | 1.97-2.19 s | 4.53-4.77 s |

The kill column uses the short lease for a refused connection. 4.77 s was too near the limit, so the lease is now 16 polls.
Measured again on 16 idle cores, so the shorter lease is not the only difference:

| Fault | Kill | Pause |
| --- | --- | --- |
| coordinator leader | 0.37-0.56 s | 3.09-3.10 s |
| etcd leader | 0.83-1.62 s | 0.86-1.55 s |
| both | 1.23-2.16 s | 3.23-4.33 s |

With 1,000 workers and 1,000 busy loops on 16 cores for 20 s, one renewal timed out and the leader stayed (one run,
with the lease of 20 polls).

A leader cut off from etcd must step down, or workers keep following it. Stepping down after failed renewals would also
do so in every etcd election and fsync stall. It instead asks the members for a local read: a takeover reaches a
majority, so while a majority still names it, waiting is right.

## Exactly-once writes

After a lost reply, the delayed first attempt can apply after its retry and after a later write to the same key.
 One sequence number would prevent that, but serializes the writers, and merging their batches runs into
etcd's ban on touching a key twice in a transaction. So there are 32 lanes, each with one transaction in flight that
requires and increments its key's version. etcd does the group commit.

Chunks of large values were first going to live under their value's key, so that one range deletion removes both. A
concurrent deletion would then remove the chunks of a write in progress. They have their own namespace and a sweep.

## What etcd 3.4.16 did unexpectedly

- **Reads block for 6.4 s after an election.** A member kept failing its health probe for 6 s while its peers served.
  That is the request timeout, and matches a dropped ReadIndex that is never retried. After a failed call, reads now go
  through the log for 7 s.
- **Above the quota, every transaction is refused**, also one without a put. The first version of the fix above turned the
  supervisor's probe into a transaction, so it never saw a serving member and never defragmented. The quota test caught it.
- **A learner that receives a snapshot answers no client for 6.4 s.** Promotion waited for its applied index, leaving two
  voters for that long. It now reads the learner's log from disk, and restarts a promoted member that stays silent for
  0.7 s. etcd's own check accepts 90% of the log.
- **An emptied voter panics until the old leader steps down** (`tocommit is out of range`). The supervisor retries.

## Cold start: who starts second

Only two members may start, or an old and a lagging one can elect each other. The first version let each stopped member
compute the second from the configuration that the first one reported. Every test passed, but a log showed the
lowest-ranked member starting: the first was still replaying its log, and its configuration lacked the other. Two
members that read different configurations could both have started. Now the first member's supervisor names one member
and keeps that choice for 3 s.

No marker file says who is a learner or was removed, since a crash separates any marker from the change that it records.
The most recent log starts, whatever its role, and its configuration decides.

One window remains: a lagging member that runs behind a partition could return in the second between the start of an old
member and the election. The leader's comparison with the commit records is the backstop.

## Confirming a log without a quorum

With two logs, the workers must confirm the better one, but etcd serves no reads without a quorum. A trial start of a
copy with `--force-new-cluster` drops the last acknowledged write. So each commit record carries its Raft term and
index, which the supervisor compares with the end of the log file.

## Random schedules

A throwaway script killed, paused and started members at random, with one directory emptied or rolled back per round,
while a client wrote directly to etcd about every 5 ms. Each seed had four rounds.

| Version | Seeds | Seeds that lost an acknowledged etcd write | Time to three serving members |
| --- | --- | --- | --- |
| two members start after 3 s | 32 | 1 (one write) | up to 11.7 s |
| a cold start waits 10 s for the third | 18 | 0 | median 2.4 s, up to 9.9 s |

In the failing seed, a lagging and a damaged member started while the complete one was still down. The workers confirmed
the log, rightly: the lost write was no batch. The longer wait covers hosts that boot a few seconds apart. It does not
remove the case, which the operations guide states as a limit; only requiring all three members would.

## Local clusters

Ports picked by binding to port 0 can be taken while a process is down. Each process has a random address in
127.0.0.0/8 instead, which also lets a packet filter tell processes apart.

| Command | Time |
| --- | --- |
| `up`, 16 workers | 0.38-0.51 s; reopening 0.33-0.62 s |
| `up`, 4 workers, 3 coordinators | 0.9 s on idle cores, 3.3 s on loaded ones (one run each); reopening 2.4-2.5 s |
| `up`, `status`, `down`: 1,000 workers of 32 MiB, 3 coordinators | 3.0 s, 0.17 s, 0.95 s (one run) |
