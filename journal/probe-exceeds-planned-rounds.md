# A sort with a size probe used one more round than `planned`

**Found by** a review of the recorded limits (a model).

**Symptom.** The report had `planned: 2` and `used: 3`. The scheduler also assumed a spare round that the probe had taken.

**Cause.** Only the sample shows whether a probe is needed.

**Fix.** The probe raises the job's planned rounds, from which the scheduler derives the spare ones. Planning three rounds for every sort that might need one would have cost large sorts their spare round.

`tercet plan` still showed two rounds (JO3, found by the jobs tester, a model). It now shows three if the plan's sorts would not fit the disks without any encoding, since only then can a sample fail to fit.
On a running cluster it assumes stored output, which the first version forgot.
The 12 sorts of `nightly.json` still show two with 3e13 flows on disks of 1.5 and 4 TB.

**Test.** `round_budget: a_sort_with_a_probe_uses_at_most_its_planned_rounds`.
