# Two recorders from a forced recovery confirmed a rollback (PO11)

**Found by** operations tester (a model). `recover --force` with one of three workers down named two recorders. After a change of
the recorders, a rollback of etcd and one emptied worker, a job omitted an acknowledged ingest and a new ingest got its sequence.

**Cause.** The majority that witnessed the change shared only the emptied worker with those that a cold start required.

**Fix.** None of its own: since "Count no empty or possibly old disk as a witness at a cold start", the leader waits for the third
worker. The script passes, also with `--control`.

**Test.** `test_rollback_witnesses.py`: `two_recorders_from_a_forced_recovery_do_not_confirm_a_rollback`.
