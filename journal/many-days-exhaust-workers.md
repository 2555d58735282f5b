# Times on very many days exhausted the workers in incremental jobs

**Found by** a review of the recorded limits (a model).

**Symptom.** With 250,000 random times, workers of 32 MiB ran out of memory.

**Cause.** A scan counted its records by day in a map without a bound, as did its reader, and the leader for each job.

**Fix.** A slice has at most 16,384 counts, and its earliest days share one. Such a slice is never kept, and the leader records it as one count.

**Cost.** On such data, `reuse` can be inexact for a job with time bounds.

**Test.** `job_bounds: an_incremental_job_succeeds_with_times_on_very_many_days`.
