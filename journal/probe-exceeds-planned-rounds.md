# A sort with a size probe used one more round than `planned`

**Found by** a review of the recorded limits (a model).

**Symptom.** The report had `planned: 2` and `used: 3`. The scheduler also assumed a spare round that the probe had taken.

**Cause.** Only the sample shows whether a probe is needed.

**Fix.** The probe raises the job's planned rounds, from which the scheduler derives the spare ones. Planning three rounds for every sort that might need one would have cost large sorts their spare round.
`tercet plan` therefore still shows two.

**Test.** `round_budget: a_sort_with_a_probe_uses_at_most_its_planned_rounds`.
