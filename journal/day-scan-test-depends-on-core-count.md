# The test of a day's reads depended on the core count

**Found by** the first run of the suite on 8 cores. `test_a_job_reads_only_its_day` read 6.07% of the data, above its limit of 6%.

**Cause.** The fixture's ingest used one thread per core, up to 16, and the threads decide which times share a segment.
The job read 3.55% with 16 threads, 5.4% to 6.0% with 8, 5.8% with 2, and 3.81% with one.

**Fix.** The fixture ingests with one thread, whose layout does not depend on timing. The limits are unchanged.
