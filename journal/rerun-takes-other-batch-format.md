# The rerun of a batch that published nothing takes the format of an earlier export in its directory

**Found by** the tester of the last fixes (a model).

**Symptom.** A directory has a CSV export, and a run with `--format parquet` fails its guard. `batch rerun --current-data --output` then writes CSV. 0.4.0 writes Parquet.

**Cause.** Only manifests recorded a batch's options, and `read_published_options` fell back to any manifest in the jobs' directories.

**Rejected.** Ignoring earlier manifests alone would turn the rerun of a failed CSV batch into Parquet. A field of the submission would be refused by a leader
of 0.4.0, and would change a stored layout.

**Fix.** A client's first request for parts has its `--format` and `--addresses`. The leader stores them, and reports them as the batch's `encoding`. They count
if the directory has no manifest of the batch. That also fixes a repair after every manifest was deleted, and `batch wait --output` after a client was killed
before its assembly; both wrote Parquet.

**Cost.** The new etcd key `encoding`, of feature version 7: one write for each exported batch, and one read whenever the leader loads it. For a batch from before
`cluster finalize`, a rerun takes the options of a later batch's manifest, or else the defaults.

**Tests.** `tests/test_export_encoding.py`. All five failed without the fix.
