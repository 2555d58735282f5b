# Removing an unused index banned the future worker

XS8, found by the tester of the storage fixes (a model). It was caused by the fix in
[decommissioned-workers-rejoin.md](decommissioned-workers-rejoin.md).

**Symptom.** After `DELETE /v1/workers/3` on a cluster of three workers, a fourth was never admitted.

**Cause.** The leader stored the removal of any index.

**Fix.** For an index that is no member, the request does nothing, as in 0.2.0. `cluster decommission` sends `is_configured`, so a
worker of its layout that has never joined is still refused later. The leader's own configuration cannot decide this, because it
can be older than that layout.

**Cost.** One optional field in the API.

**Test.** `test_removing_an_unused_index_bans_it_only_on_request` in `tests/test_decommission.py`.
