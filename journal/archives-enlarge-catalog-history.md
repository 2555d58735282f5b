# Batch archives took the catalog's history past a test's limit

**Found by** a CI run: `test_nights.py` requires under 160 KiB in etcd after 30 nights.

**Cause.** The changes could grow to the checkpoint's size of about 80 KB. The last sample had been 142 KB, and was now 156 to 160 KB in three
passing runs. The history had about 45 more small records, probably those of the batch archives.

**Fix.** A checkpoint is due when the changes exceed three quarters of its size, and 64 KiB as before. The test is unchanged.

**Cost.** A large catalog writes a third more checkpoints.

**Test.** `nights: nights_with_faults_keep_results_right_and_resources_flat`
