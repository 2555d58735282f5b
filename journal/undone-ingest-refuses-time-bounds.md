# An undone ingest makes every later bound on a second timestamp fail

**Found by** the expiry tester (a model).

**How it shows.** An ingest has one `export_time` in 2036, and is undone. Once its day has expired, every job with a bound on `export_time` before
2036 fails, also 200 days and another expiry later. 0.4.0 answers these jobs correctly. No command resets the bound.

**Cause.** An undo leaves the ingest in its summary partition, and `add_expired_times` only raises the maxima.

**Fix.** An undo or replacement removes the summary partition if it has only that ingest, and the expiry check skips such a partition. The format is
unchanged.

**Rejected.** Subtracting each undone ingest's record count from its partition: after a purge, the ingest's sequence can select an earlier partition,
whose expired records would then be missed.

**Tests.** `test_expiry_secondary_times.py`: `an_undone_ingest_does_not_refuse_later_jobs`, `an_undo_keeps_the_times_of_other_ingests_in_its_partition`.

**The rest.** The partition can have other ingests, which is usual for an ingest with under 1/16 of the dataset's records, and `dataset delete` changes no partition.
An expiry now [measures the rows that it removes](lag-of-earlier-ingests-is-estimated.md), so neither counts. `a_removed_record_in_a_shared_partition_does_not_refuse_later_jobs` tests both.
