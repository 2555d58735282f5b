# A repair used a replaced plan

**Found by** a developer (a model), while exports were given a generation. It was never released.

**Symptom.** The repair of a job that was planned again ran the original plan, and exported every part under another export ID.

**Cause and fix.** The repair's submission lacked the original's revisions. It now copies them, at no cost.

**Test.** `test_an_export_and_its_repair_follow_the_new_plan` in tests/test_plan_revisions.py.
