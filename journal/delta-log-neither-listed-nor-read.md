# A Delta table is read with its removed files if its log is inaccessible

**Found by** the clients tester (a model). Credentials for only `table/site=a/` stored that partition's removed files, with a note.

**Cause.** S3 answers 403 whether or not the denied keys exist, so no response shows a log.

**Fix.** A listing of a table's root shows its log, and its data files are Parquet. So only Parquet objects in a listed `NAME=VALUE` prefix below a
denied log have two readings. They are refused, naming the permission and `--plain-files`.

**No fix is possible** for an object that is named by itself, or for a table's random prefix. Every response then equals that for a plain
object and credentials without the right to list, which is the usual setup of an ingest that a bucket notification starts.

**Cost.** A Hive partition of Parquet objects needs the option if the credentials may list only that partition.

**Tests.** The last of `tests/test_ingest_denied_logs.py`. The named object is an expected failure in `tests/test_open_client_finds.py`.
