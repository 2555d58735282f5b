# A directory overrode a late JSON key (CT2)

**Found by** the clients tester (a model). Below `sign=1/`, a record with `"sign": -1` after the first 256 KiB was stored as an insertion.

**Cause.** The keys of the file's start decided whether a `NAME=VALUE` directory applied, and it then overwrote every record.

**Fix.** In JSON the directory is the value of each record without the key, wherever the key first occurs. Other formats declare their
fields, and a Delta Lake log still overrides its files.

**Cost.** None. If the key occurred early, the records without it used to be an error, or insertions; they now have the directory's value.

**Test.** `json_key` in `tests/test_ingest_readings.py`.
