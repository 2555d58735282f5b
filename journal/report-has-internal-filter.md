# A report's `filter` had the internal form

**Found by** a tester (a model). A lookup appeared with its table's hash and sizes.

**Cause.** The report took the filter after its lookups and relative times were resolved.

**Fix.** It takes the manifest's text.

**Cost.** A relative time appears as written too.

**Test.** `test_the_report_has_the_filter_as_it_was_written`.
