# The status page could not open a batch with the ID `..`

**Found by** a tester of the status page (a model). The browser requested another path.

**Cause.** A browser removes the segments `.` and `..`, also if they are percent-encoded.

**Fix.** A new batch cannot have these IDs. An existing one can still be reattached to.

**Cost.** Two run IDs are refused.

**Test.** `test_a_batch_id_that_a_browser_removes_from_a_url_is_refused`.
