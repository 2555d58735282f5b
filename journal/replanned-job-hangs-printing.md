# A rolling upgrade or a lower `--memory` hangs `--output -` (OR13)

**Found by** the operations tester (a model). No row followed once a paused reader resumed.

**Cause.** The client acknowledged a part of the old plan, and the leader deleted the new plan's part of that index. The client then waited for it.

**Fix.** Each reference to a part has its export ID, and the leader ignores those of another plan. The same applies to exports to a directory.

**Cost.** One more field in a JSON request, which a leader of 0.4.0 ignores.

**Test.** `printing_continues_after_the_job_is_planned_again` in `tests/test_export_interruptions.py`. Both cases failed without the fix.
