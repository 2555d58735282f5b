# The reports of many heavy keys failed jobs on a capped leader

**Found by** a review of the recorded limits (a model).

**Symptom.** Jobs failed with "out of memory" on a leader of 64 MiB.

**Cause.** Each partition of `heavy_hitters` reported over 40 keys at their full width, even if the job had too many. Each partition of an incremental F2 reported a weight for every heavy bucket.

**Fix.** A partition with too many keys reports only that, and keys are varints. F2 reports weights only for buckets that a summary lacks, and none if they would exceed the round's limit: they only tighten a bound.
Running the jobs apart did not suffice, since the reports still took the memory of the others.

**Cost.** Such an F2 job can repeat its round without summaries. Up to about 45 keys per partition are still reported, which matters only if they really have hundreds of bytes each.

**Tests.** `job_bounds: too_many_heavy_hitters_fail_no_other_job_on_a_capped_leader` and `an_incremental_f2_with_many_heavy_keys_fits_the_leaders_cap`.
