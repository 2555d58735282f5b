# The rerun of a batch that published nothing takes the format of an earlier export in its directory

**Found by** the tester of the last fixes (a model).

**Symptom.** A directory has a CSV export, and a run with `--format parquet` fails its guard. `batch rerun --current-data --output` then writes CSV. 0.4.0 writes Parquet.

**Cause, by reading.** `read_published_options` falls back to any manifest in the jobs' directories.

**Open.** No fix was tried, and no test is written yet.
