# A misspelled JSON key was stored as 0

**Cause.** Any column after those of `flow` could be absent from Zeek's and nfdump's JSON, and any column at all from Suricata's
(zeek-json-stored-as-zeros.md). A column's position says nothing about its spelling.

**Fix.** Each of the three lists the keys that it omits. Any other key must occur in a stored record of the file, which is checked at its end,
since the first records need not have it. Every default value gets a note.

**Rejected.** Refusing each record without an unlisted key would refuse the optional fields of every Zeek package.

**Cost.** A file in which such a field is never set needs `--set`.

**Test.** `may_lack_only_a_key` in `tests/test_ingest_collectors.py`.
