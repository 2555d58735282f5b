# Incremental percentiles of the time were wrong beside the least or greatest timestamp (CO4)

**Found by** the core tester (a model).

**Symptom.** With times near both ends of the 64-bit range, a filtered median succeeded with a count of a few records. Without a filter, the job failed.

**Cause.** Rounding the least time down to its hour wrapped around, so the range seemed short, and the boundaries of the plan `hours` did not ascend.

**Fix.** That plan is chosen only if the times keep two days from both ends, which covers its bounds of hours and of days. Other data gets brackets.

**Test.** `incremental_second_pass: time_percentiles_are_right_with_the_least_and_greatest_times`.
