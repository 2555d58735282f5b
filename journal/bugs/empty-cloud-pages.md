# Empty pages of cloud log APIs were refused

**Cause.** Two exact documents were recognized, and only as a whole file below 4 KiB. A `nextToken`, a long token or a second page failed.

**Fix.** An empty page is an object with only an API's empty list and paging keys, and any number of them may precede the first row. Google
Cloud's pages with entries were not read at all, so they are now unwrapped.

**Rejected.** "Any object whose arrays are empty" would drop a user's record such as `{"timestamp": 5, "records": []}`, and would take
an API's error or a running query for an interval without flows.

**Cost.** `[]` or `{}` as the first ingest creates a `flow` dataset, unless it has `--schema`.

**Tests.** `empty_page` and `empty_response` in `tests/test_ingest_collectors.py`.
