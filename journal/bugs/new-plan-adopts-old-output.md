# A new plan adopted the old plan's output (YC1)

**Found by** core tester (a model). The leader died between the commit of a sort's output and the storing of its outcome, and the
cluster restarted with a lower `--memory`. The job succeeded with another `part_count` than was stored, and `export` hung.

**Cause.** `commit_output` kept any output that the job had committed before.

**Fix.** It keeps that output only if it has a part in common with the offered one, and otherwise replaces it.

**Cost.** A job that a new leader has recomputed entirely replicates its new output too.

**Test.** `test_a_new_plan_replaces_the_committed_output_of_the_old_one`.
