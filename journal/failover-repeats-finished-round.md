# A failover repeated a finished round of statistics (RC3)

**Found by** the recovery tester (a model).

**Symptom.** The leader died between two rounds. The next one repeated the first, and the charge aborted the job.

**Cause.** The plan released a round as soon as it had its reports, which become durable only with the next ledger entry. The workers dropped the attempts meanwhile.

**Fix.** `PlanRun::release_stage` defers the release of any stage whose result is unwritten until that entry. This covers the repeated rounds of incremental grouped jobs too.

**Cost.** Workers keep the reports of at most two rounds until the plan's next round or end.

**Test.** `last_round_faults: a_failover_repeats_no_finished_round`.
