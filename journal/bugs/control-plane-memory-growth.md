# Memory growth in the control plane

K21, recorded from earlier trials by a model. Neither case was changed. The first is temporary, and the second was not reproduced.

**etcd's leader** keeps all raft entries until 30 s after it has sent a snapshot, so it grows while members rejoin less than
30 s apart ([../design/nights.md](../design/nights.md)). After 5,760 puts, a follower's restart, 64 MiB of puts and 6,400 empty ones, its heap was
107 to 134 MB in five runs, against 33 MB in one run without the restart. Without the first 5,760 puts it stayed under 64 MiB
in five runs, presumably because the follower then needs no snapshot.

The memory returns by itself with the next compaction, for which the lease's renewals suffice. In one such run, with no further
puts, the heap was 100 to 137 MB during the first 60 s, and 23 to 31 MB from 80 s to 220 s.

Expected failure: `test_etcds_leader_frees_old_raft_entries_after_a_member_rejoins`. It is not strict, since the puts can take
more than 30 s on a slow host.

**An uncapped coordinator** once grew from 34 to 54 MiB in seven nightly batches. That rate was not reproduced, so it has no test.
With 30 workers and 300,000 flows, 20 batches of 10 sorts took its anonymous resident memory from 4 to 10 MiB, with a peak of 12
and 6 after seven batches. That one run was smaller than a nightly batch, and too short to show whether the growth ends.
A longer run had 8 workers, 20,000 flows, and batches of five exported sorts and five `f2` jobs. The anonymous resident memory was 3.2 MiB
after one batch, 4.4 after 20, 4.8 after 100, 5.0 after 200 and 5.2 after 300. The remaining 2 KiB per batch are presumably its summary,
which the leader keeps until retention deletes the batch.
