# Two tests read etcd's log before etcd had written it

**Found by** test auditor (a model). `RaftLogTest.AgreesWithEtcdAcrossFiles` failed once in about 18 runs on a loaded host: the log
ended at index 6, and etcd reported 7.

**Cause.** A single member of etcd 3.4.16 replies to a put before it writes its log (see `../design/outside-assumptions.md`). The product
follows each commit with a linearizable read, and the test did not. `EndsBeforeATornRecord` killed etcd in the same window.

**Fix.** The tests' `put_value` makes that read too. Their assertions are unchanged.

**Failed attempt.** Delays of etcd's `write` calls through `strace` did not make `EndsBeforeATornRecord` fail in 80 runs, so the
cause is inferred from etcd's known behaviour.

**Cost.** None.

**Test.** Both tests, in `tests/unit/metadata/raft_log_test.cpp`.
