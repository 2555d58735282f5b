# A comment above a list's header was refused

**Found by** a tester of the client fixes (a model), as a lead. 0.2.0 read `# generated by tool`, `domain`, `a.org`.

**Cause.** In a file of one column, every comment has a header's field count, and `domain` is no known field name.

**Fix.** `# ` and three or more words are a comment, if the next row has only letters and no value below it does.

**Cost.** `# name of site`, `lyon`, `nice` stays an error, since either line can be the header.

**Also checked.** `# list of hosts` above `localhost` and `a.org` makes `localhost` the header, as it is without the comment. The
inferred schema shows that, and an existing schema refuses the file (`tests/test_ingest_host_lists.py`).

**Test.** `sentence_above_list_header` in `tests/test_ingest_misreads.py` failed without the fix.
