# Internal conditions met the checks of a user's filter (IC5, SO1, HI4, RV5, SS5)

**Found by** the incremental, sorts, history, review and statistics testers (models).

**Symptoms.** A percentile of the time failed on "1024 comparisons". A sort of records of 1970 failed on "looks like Unix seconds". `sum_per` refused a blank filter, and one at the limits.

**Cause.** Each wrote its time ranges as comparisons around the user's text.

**Fix.** `restrict_filter` puts the encoded ranges before the unchanged text, and the parser adds them to the graph as one set. The test of whether
a sort's filter can take more conditions is gone. The audit's time range uses it too.

**Other places.** The folding sort and the listing of device names write one quoted comparison and have no user's filter. The audit's second job
still adds one comparison, so a job with 1,024 of them is not audited.

**Cost.** None.

**Tests.** `tests/test_filter_restrictions.py` and `test_any_number_of_hours_can_hold_a_percentile_of_the_time`. With one record per hour,
the latter had another plan and passed without the fix.
