# An expiry reads a short date as milliseconds (WH6, open)

**Found by** tester of the remaining leads (a model). `expire --before` reads `2023`, `202301` or `+20230105` as Unix
milliseconds, and removes nothing.

**Cause.** The guard against other notations has no range for these forms.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure `year_and_month` in `tests/test_ambiguous_input.py`.
