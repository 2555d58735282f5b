# A restart with a lower memory cap aborted running jobs (SC7, OP20)

**Found by** the scheduling and operations testers (models).

**How it showed.** After a restart with a much lower `--memory`, a resumed job aborted with "out of memory" after its stall timeout. The same job
succeeded as a new batch.

**Cause.** A resumed batch replays the plan for its stored cluster profile, and an idle worker admits a task of any size.

**Fix.** If a stage runs out of memory or fails while a worker's cap is below the plan's, the supervisor stores a `PlanRevision` in the batch's
submission: the lower profile, and the jobs that it plans again. Those are the stage's jobs, and the jobs that have opened no round.

- A plan acts only on the jobs of its own revision, so the replaced plan ends as if they were cancelled. A successor and a repair derive every revision's plans.
- A revised job has a new `export_id`, so its parts cannot mix with staged ones. An attached client starts that export again.
- What the replaced plan transferred counts as `retry_bytes`, and each whole shuffle of it as a round. A partial one is not charged.

**Not a bug.** A model that read the code suspected that a replaced plan's sample and partial shuffles escape the round budget. They are
charged as every retry is: docs/reference/batches.md charges a round only when the repeated bytes of one full shuffle reach its size. So a sample
that a crash repeats costs none either. Less than one shuffle per round of the replaced plan is uncharged, and each revision of a job needs
a still lower cap. The tests below show that a discarded sample and shuffle cost one round, and that `rounds: 2` then aborts.

**Rejected.** Refusing or replanning every task that declares more than a worker has would discard work that succeeds, since many tasks use less than they declare.

**Cost.** Batch records of version 4 gain the list of revisions. A repair needs the original parts, so it is never planned again.
A revision takes effect just before it is stored. A leader that dies in between can leave a cancelled stage in the ledger, which fails the job.

**Tests.** `tests/test_plan_revisions.py`.
