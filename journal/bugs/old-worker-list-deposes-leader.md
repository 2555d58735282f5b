# An old worker list deposes a healthy leader (WG1)

**Found by** tester of the final fixes (a model). After the fix for a [stale worker count](stale-worker-count-blocks-takeover.md),
two of nine workers caused a takeover, because the standbys' configuration still listed three.

**Cause.** A majority of any configuration sufficed.

**Fix.** The configuration counts only if its workers and its removed workers together reach the reported number.

**Cost.** None. After as many removals as additions, the control hosts still need their new directories, as the manual says.

**Test.** `test_a_standby_with_an_old_worker_list_does_not_take_over_for_a_minority` in `tests/test_decommission.py`.
