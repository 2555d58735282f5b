# Records were skipped as a title (NL8)

**Found by** the second clients tester (a model). After `sort -u`, the links above the header were dropped. A one-column file of
texts with spaces lost its header.

**Cause.** Only a row with a typed first field counted as data, and the space won as the separator.

**Fix.** A full row above the header whose fields have the kinds of the data's is an error. With `--header`, a first row of one
word rules out the space.

**Cost.** None.

**Test.** `links_above_the_header`, `one_column_with_spaces` in `tests/test_ingest_misreads.py` failed without the fix.
