# One crash aborted a components job

SC12, found by the scheduling tester (a model), and K46, an intermittent failure of
`test_snapshots_are_exact_during_undo_expiry_compaction_and_faults`.

**Symptom.** `round "merge" would be round 4, past the budget of rounds=3`, after one of 256 workers crashed (SC12) or most
workers restarted (K46).

**Cause.** The `contraction` plan has no spare round.

- Its full shuffle could have one task, so one loss repeated all of it.
- The leader repeated a finished task after a fraction of its run time, although the restarted worker came back with the output.
- A worker saved an output 50 ms after it had reported it.
- The message did not name the retries, so it read like a wrong plan. The test accepts only an abort that names them.

**Fix.**

- With three or more workers, the shuffle has at least three tasks.
- The scheduler knows the spare rounds of every full shuffle. Without one, or after a loss, a worker saves an output before it
  reports it. Once a further repetition would take over half of the allowed retries, the grace period is 10 s.
- The message names the retries. Killing every worker of a running shuffle can still repeat all of it, and must then abort.

**Other places.** Totals deleted the outputs of earlier rounds ([repair](repair-charged-as-retry.md)). A full shuffle of a
statistics job now has at least two tasks. A shuffle can still have one task and no spare round if the job lowers `rounds`, or
forces `contraction` on two workers.

**Cost.** Up to 10 s more per loss of a worker that does not return, once the budget is low.

**Tests.** `retry_charges: one_crash_repeats_only_a_share_of_a_small_graph` and `an_abort_before_a_round_names_the_retries`.
