# A bound such as 31122022 is read as milliseconds (YI6)

**Found by** tester of the input fixes (a model). The filter selected every record, and the expiry removed none.

**Cause.** The guard of WH6 knew only dates that start with the year.

**Fix.** It also refuses DDMMYYYY and MMDDYYYY.

**Cost.** About 0.4% of the milliseconds in the first nine hours of 1970 must be written in ISO 8601 there.

**Test.** In `tests/test_ambiguous_input.py`: `ends_with_its_year`.
