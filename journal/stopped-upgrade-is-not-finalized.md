# The upgrade from 0.3.1 or earlier stayed unfinalized

**Found by** the operations tester (a model).

**Symptom.** The manual says that this upgrade needs no `cluster finalize`, but the cluster stayed at feature version 6. So the fixes that need version 7 were off, and a
job with a bound on a second timestamp counted 719 records instead of 720.

**Cause.** The first leader raised the catalog to `kMinRunningFeatureVersion`, which had been the newest version in 0.4.0.

**Fix.** A catalog from before that version gets the newest, at the first start and in a recovery. No earlier program can run on it anyway.

**Cost.** Such a cluster cannot change to 0.4.0 afterwards. The tests that need an unfinalized cluster now open the archive of 0.4.0.

**Tests.** `upgrade: no_new_format_is_written_before_the_feature_version_is_raised` and `recover_reads_the_commit_records_of_the_release` failed without the fix.
