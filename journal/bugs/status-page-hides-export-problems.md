# The status page hid lost parts and named batches (YL9)

**Found by** the clients tester (a model). A job with `lost_parts` was shown as `succeeded`, and 200 one-off queries displaced the nightly batch.

**Cause.** The page used only a job's state, never read a finished batch again, and listed only the newest 200 batches.

**Fix.** Lost parts and unconfirmed publications count as problems, and a batch that can have them is read again. The page also lists the
newest 200 batches with a run ID, through `named_only=1`.

**Cost.** While such a batch is selected, the page reads its report every 2 s, as for a running one.

**Tests.** `test_parts_that_are_lost_after_a_batch_has_finished`, `test_an_unconfirmed_publication_is_shown_until_its_repair` and
`test_one_off_queries_do_not_displace_a_named_batch` in `tests/test_status_page.py` failed without the fix.
