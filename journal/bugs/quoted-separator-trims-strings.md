# A quoted separator trims other strings (WH2)

**Found by** tester of the remaining leads (a model). A quoted `, ` in the first row of a headerless CSV file makes `ingest` trim
the strings of other rows.

**Cause.** `has_padding` searches the raw line, including quoted text.

**Fix.** It skips quoted fields, also in a header.

**Cost.** None.

**Test.** In `tests/test_ambiguous_input.py`: `unquoted_separator`.
