# A sort with a size probe used one more round than `planned`

**Found by** a review of the recorded limits (a model).

**Symptom.** The report had `planned: 2` and `used: 3`. The scheduler also assumed a spare round that the probe had taken.

**Cause.** Only the sample shows whether a probe is needed.

**Fix.** The probe raises the job's planned rounds, from which the scheduler derives the spare ones. Planning three rounds for every sort that might need one would have cost large sorts their spare round.

**Still open** (JO3, found by the jobs tester, a model): `tercet plan` shows two rounds, so they are no upper bound. The job's budget holds.

**Test.** `round_budget: a_sort_with_a_probe_uses_at_most_its_planned_rounds`. Expected failure: `open_jobs: the_plan_of_a_sort_includes_its_probe`.
