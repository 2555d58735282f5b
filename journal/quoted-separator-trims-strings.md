# A quoted separator trims other strings (WH2, open)

**Found by** tester of the remaining leads (a model). A quoted `, ` in the first row of a headerless CSV file makes `ingest` trim
the strings of other rows.

**Cause.** `has_padding` searches the raw line, including quoted text.

**Fix.** None has been tried.

**Cost.** None.

**Test.** The expected failure `quoted_separator` in `tests/test_ambiguous_input.py`.
