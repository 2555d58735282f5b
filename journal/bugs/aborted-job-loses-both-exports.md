# An unsuccessful job loses both exports

CL1 = H2. Found by the client tester and the history tester (models).

**Symptom.** A client was killed, the leader stopped past the deadline, or an fsync failed, just after the directory
exchange. The job aborted or failed, and the clean-up deleted its export. The previous one was already gone.

**Cause.** The client published before the leader had stored anything, and `kPublishing` was only in memory.

**Fix.** The client assembles and fsyncs every directory, the leader stores a commit record, and only then is anything
published. Whatever ends a committed job makes it succeed, also under a later leader. A repeat publishes the assembly. The
code that withdrew an export is gone.

Ending the job at the commit was rejected: every job would be `succeeded` before its manifest exists, and a machine lost in
between would need a repair instead of a recomputation.

A repeat that finds a machine's parts lost runs the repair itself.

**Cost.** One more request and etcd write per exported job. A job whose client dies after the commit is `succeeded` while its
directory shows the previous export, until the command is repeated.

**Test.** `test_export_commit.py`: the client, an exporter and the leader are killed at each step, and
`a_disk_error_after_the_commit_loses_no_export`.

`succeeded-job-shows-previous-export.md` covers that interval.
