# A restart with a lower memory cap aborts running jobs (SC7, OP20): open

**Found by** the scheduling and operations testers (models).

**How it shows.** After a restart with a much lower `--memory`, a resumed job aborts with "out of memory" after its stall timeout. The same job
succeeds as a new batch.

**Cause.** A resumed batch replays the plan for its stored cluster profile, and an idle worker admits a task of any size.

**No fix was written.** Two were considered:

- Refusing tasks that declare more than a worker has would abort jobs that succeed today, since many tasks use less than they declare.
- Planning the unfinished jobs again is the right fix, but a batch has one stored profile and one instance ID. A new plan divides a sort into other
  parts, which must not mix with those that an exporter has staged under the same export ID. Repairs of finished jobs need the old profile, and
  the rounds already run must stay charged. That takes a profile and an ID per plan in the batch record.

**Test.** `test_resumed_job_spills_under_a_lower_memory_cap`, an expected failure.
