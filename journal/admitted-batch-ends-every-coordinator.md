# An admitted batch ended every capped coordinator

XJ6, found by the scheduling check tester (a model). 1,500 filtered `f2` jobs passed admission under a cap of 64 MiB,
and all three coordinators exited in turn with "out of memory".

**Cause.** The estimate omits the workers' reports, here 16 KB per job. The scheduler kept every round's reports until
the plan ended, and a successor loaded all of them from the ledger at once.

**Fix.** A plan takes a round's reports from the scheduler, so they are freed once the ledger has stored them. A
successor reads them one round at a time. The estimate is unchanged, so no further batch is refused.

**Cost.** A successor reads a ledger entry again for each round whose reports it holds.

**Test.** `test_the_reports_of_many_rounds_fit_the_cap` in `tests/test_batch_admission.py`.

**Still open.** The estimate omits the catalog, the reports of open rounds and what a plan derives from reports. A batch
that exhausts the cap still ends each leader that resumes it, until the cap is raised.
`test_a_batch_that_exhausts_a_leaders_memory_does_not_end_its_successor` in `tests/test_batch_admission.py` is expected
to fail; it injects the failed allocation.

**Considered, not implemented.** The reports' bound ignores filters, so adding it would refuse selective batches that
fit. A count of resumptions cannot tell a failed allocation from a kill. A failing leader cannot safely write to etcd,
and the thread that fails need not belong to the batch that took the memory.
