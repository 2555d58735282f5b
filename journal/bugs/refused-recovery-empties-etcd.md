# A refused recovery had already emptied etcd (OP5)

**Found by** the operations tester (a model).

**Symptom.** With two hosts late after a restart, `cluster recover` refused for lack of workers, but results and stored output were gone.

**Cause.** The command replaced etcd whenever any member had been blocked for 3 s, whatever the reason.

**Fix.** A supervisor reports why it is blocked. Without `--force`, only logs that are gone or contradicted by a commit record are
replaced, and while a member is silent only if every worker answers. With `--force`, a log that merely lacks confirmation is started
instead of replaced.

**Failed attempt.** The first version still replaced etcd under `--force` when one member was cut off and the other two needed over 3 s
to start. The time now counts only while no majority is starting.

**Cost.** With an etcd member down and the other logs lost, recovery needs all workers instead of all but one, or `--force`.

**Test.** `test_recover_keeps_the_logs_while_a_member_and_two_workers_are_late`.
