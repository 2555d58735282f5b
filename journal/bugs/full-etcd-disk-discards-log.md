# An etcd member with a full disk discarded its log (NO8)

**Found by** the operations tester (a model).

**Symptom.** Two members' disks filled in turn. Afterwards neither had a log, and `cluster recover` emptied etcd.

**Cause.** A supervisor set its log aside to rejoin, without checking that etcd could start.

**Fix.** It checks the disk and the ports first, and otherwise waits with its log and names the cause. Such a member is not chosen to
complete a quorum.

**Cost.** One allocation of 144 MiB, at once released, per rejoin.

**Test.** `test_a_member_that_cannot_rejoin_keeps_its_log`, with an occupied port.
