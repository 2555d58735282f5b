# `table put` dropped the rows above the header (IN9)

**Found by** the input tester (a model). `sort` moves the header below rows with integer keys. Those rows were skipped as a title, so their label was empty.

**Cause.** A row above the header was recognized only by an address.

**Fix.** Once the header is known, each line above it is parsed with its layout, and an integer in a key field is an error. Prefix tables
and ingest's `check_titles` already refuse such rows.

**Cost.** A title of several fields with an integer in a key's field is refused.

**Test.** `stored_table` in `tests/test_ingest_readings.py`.
