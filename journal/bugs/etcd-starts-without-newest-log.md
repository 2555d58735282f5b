# Two etcd members started without the newest log (K7)

**Found by** a review of the journal, and reproduced by the history tester (a model).

**Symptom.** A finished batch disappeared when a lagging member and one with an old disk started without the third.

**Cause.** After 10 s, or 3 s if one member still ran, two supervisors did without the third. The workers' commit records confirm only
changes to the catalog.

**Fix.** They wait for it, or for `cluster recover --force`, which keeps the better of their logs. The one exception has a proof: a
member that has served since another's supervisor refused connections, under an unchanged configuration, took part in every later commit.
A log that is hidden because of a full disk or an occupied port counts as missing too.

**Rejected on paper.** Workers that witness every write: on three hosts they share the old disk and the dead host. Trusting any member
that still runs, or two logs that end together: the first fails under a partition, the second when the backup was taken at its start.

**Cost.** A cold start needs all three members. So does the return from two failed members, if they failed within about 0.3 s of each
other, or if the first one's host is off or cut off.

**Undone.** The exception [was unsound](stale-survivor-serves-rollback.md).

**Tests.** `test_an_old_and_a_lagging_member_wait_for_the_third`.
`test_a_supervisor_paused_during_a_cold_start` and
`test_a_supervisor_cut_off_during_a_cold_start` relied on the timeout. They now check the wait and force the start, and keep their assertions.
Two cases of `StartPolicyTest` that stated the old rule state the new one. The independent schedule's `restart_without_one_machine`
now runs `cluster recover --force`, and requires that it replaces nothing and that no client call fails.
