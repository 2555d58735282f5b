# A dominant percentiles group fills one worker's disk (TC1, open)

**Found by** the core tester (a model).

**Symptom.** With `rounds: 2`, one group of 80% of the records and free space of 1.1 to 2.4 times the estimate, the job passes its disk check and aborts with "No space left on device".

**Cause.** `estimate_spill_bytes` assumes equal tasks, and the check compares totals. One task spills the whole group, in two sorters.

**Not attempted.** The sample shows the group's rows but not their encoded size, and [refusals from the sample](size-probes.md) have hit jobs that fit. A probe would have to measure the largest part.

**Test.** Expected failure: `open_jobs: grouped_percentiles_with_a_dominant_group_succeed_or_are_refused`.
