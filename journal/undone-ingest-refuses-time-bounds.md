# An undone ingest makes every later bound on a second timestamp fail

**Found by** the expiry tester (a model).

**How it shows.** An ingest has one `export_time` in 2036, and is undone. Once its day has expired, every job with a bound on `export_time` before
2036 fails, also 200 days and another expiry later. 0.4.0 answers these jobs correctly. No command resets the bound.

**Cause.** An undo leaves the ingest in its summary partition, and `add_expired_times` only raises the maxima.

**Smallest fix.** Skip a partition whose ingests were all undone. Shared partitions and deletions need the maxima of the rows that an expiry removes.

**Test.** `test_an_undone_ingest_does_not_refuse_later_jobs` in `tests/test_open_expiry_finds.py`.

**Open.**
