# A repeated backup went into the previous one (QO7)

**Found by** an operations tester (a model). The second run of the recipe wrote `./backup/cluster`, so `./backup` started with the old data.

**Cause.** `cp` copies into a target that exists.

**Fix.** The recipe creates the target first, and fails if it exists.

**Also reported.** Two statements of the docs were wrong about deliberate behaviour, and were corrected. A local cluster's copy never
reaches the original, and `status --json` has no `leader_id` or `epoch` without a leader. The tester's script still expects the old statements.

**Test.** `test_backup_recipe.py` failed without the fix.
