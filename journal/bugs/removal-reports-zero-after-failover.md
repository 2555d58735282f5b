# An undo across a leader crash reported 0 removed records (H13)

**Found by** the history tester (a model). The client tester (a model) suspected the same of `drop`.

**Symptom.** The leader crashed after the commit and before its response. The command printed "Removed 0 records" and had
removed 100. `expire` and `drop` did the same.

**Cause.** The result existed only in the leader's memory, so the retry ran as a new request and found nothing to do.

**Fix.** A change by a request with a `request_id` is followed by an `OperationReceipt` in the same etcd write. The
catalog keeps the latest 4,096, and a repeated request gets its receipt. A second command is another request, and still
reports 0.

**Also checked.** All five dataset routes use `record_change`. Ingest receipts were already in the catalog.

**Cost.** Commit records have version 4, which 0.2.0 refuses. The catalog grows by at most 96 KiB.

**Script.** The tester's script drops every response of the leader before it starts the command. The command now reads
`created_sequence` first, so it never reaches the commit, and the script times out, also as a control. The first test
below replaces it.

**Tests.** `test_command_reports_its_removal_after_a_leader_crash` in `tests/test_repeated_dataset_commands.py`, and
`StoredFormatTest.ReadsCheckpointOfVersion3`.
