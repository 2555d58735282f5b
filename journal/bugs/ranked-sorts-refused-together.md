# Ranked sorts that fit one at a time were refused together

**Found by** disk check tester (a model). Of three exported sorts with `rank_column` in one batch, the later ones were refused for disk space.
Version 0.2.0 finished them.

**Cause.** One plan held all sorts of a dataset, and added up the space that each needs until its export.

**Fix.** A sort that does not fit the current plan starts another, which waits for its scratch reservation.

**Other places.** Filtered sorts with ranks are checked after their shared sample, and still add up.

**Cost.** The plans do not share a sample.

**Test.** `test_disk_budget.py::test_ranked_sorts_that_fit_one_at_a_time_are_accepted`
