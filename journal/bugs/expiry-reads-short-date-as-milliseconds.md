# An expiry reads a short date as milliseconds (WH6)

**Found by** tester of the remaining leads (a model). `expire --before` reads `2023`, `202301` or `+20230105` as Unix
milliseconds, and removes nothing.

**Cause.** The guard against other notations has no range for these forms.

**Fix.** The guard parses a number as the watermark does, and also knows YYYY, YYYYMM and YYMMDD. Times in filters, ranks and bins
had the same fault and get the same check. Ingest does not, since a record's time in milliseconds can have such a value by chance.

**Cost.** About 4% of the milliseconds in the first 17 minutes of 1970 must be written in ISO 8601 there.

**Test.** In `tests/test_ambiguous_input.py`: `short_date`.
