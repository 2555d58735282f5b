# The last string of a row kept a carriage return

**Found by** the clients tester (a model). Python's `csv.writer` ends rows with CR CR LF in a Windows text file. The last column was stored as
`acme\r`, so `customer = 'acme'` matched nothing.

**Cause and fix.** `Dialect::split_row` removed one CR before the line feed, and now removes all of them. A quoted value keeps its own.

**Test.** `no_carriage_return` in `tests/test_ingest_readings.py`.
