# Strings from `--output -` are ingested with an added apostrophe

**Found by** a tester (a model). `+33 1 23 45`, printed and ingested again, was stored as `'+33 1 23 45`.

**Cause.** An ingest removes the guard against spreadsheet formulas only from an export's parts, and printed rows have neither a manifest nor a part's name.

**Rejected.** Without the guard, a redirected table could run a user's text as a formula. Removing it from every CSV would change other programs' values. Refusing
every such string would let a logged `'-- ` stop the ingest of a log.

**Fix.** Each printed table of rows has the field `sign` or `count`. In a delimited file with one of them, a guarded string is ambiguous, so the ingest stores nothing and names
`--remove-apostrophes` and `--keep-apostrophes`.

**Cost.** Another program's file with such a field and such a string needs `--keep-apostrophes`. A printed table from which the field was cut is read like any other file.

**Tests.** `tests/test_output_consumers.py`. `printed_strings_are_not_ingested_with_an_added_apostrophe` failed without the fix.
