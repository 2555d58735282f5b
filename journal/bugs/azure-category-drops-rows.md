# An Azure category without tuples dropped every row (IN1)

**Found by** the input tester (a model). JSON flows with the value `FlowLogFlowEvent` were stored as 0 records, with exit status
0.

**Cause.** The text alone identified a file of embedded rows, and the visitor ignored every object without such rows.

**Fix.** A marker counts only beside one of the arrays that enclose the rows. In a file of embedded rows, an outermost object with
values but neither rows nor such an array is an error, for CloudWatch too.

**Cost.** None.

**Test.** `azure_category_without_tuples`, `records_after_events` in `tests/test_ingest_misreads.py` failed without the fix.
