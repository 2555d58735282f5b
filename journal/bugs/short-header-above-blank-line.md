# A short header still costs the first record (YI3)

**Found by** tester of the input fixes (a model). `host,port` was skipped above a blank line and rows of text, or above
`gateway,80,1500,6` and rows with addresses.

**Cause.** The fix of WH3 skipped lines that were not adjacent, and took one text above addresses as proof of a header.

**Fix.** A line that is not adjacent counts unless it is capitalized and has an uncommon word. The proof needs more such texts
than numbers.

**Cost.** `Server,Rack`, a blank line and rows of text have the form of a title and a header, and are read as those.

**Test.** In `tests/test_ambiguous_input.py`: `refused_above_a_blank_line`.

This fix was later replaced: see [../design/lines-above-the-header.md](../design/lines-above-the-header.md).
