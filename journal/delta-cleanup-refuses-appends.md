# After a deletion and a log cleanup, the appends of an unpartitioned Delta table can be refused

**Found by** the tester of the last fixes (a model).

**Symptom.** An unpartitioned table appends three times, each followed by `--skip-stored`. It deletes the oldest file's rows, writes a checkpoint, cleans up its log,
and appends new rows. The ingest fails with "cannot verify", also after the next cleanup. 0.4.0 stores the rows.

**Cause, by reading.** Since [that deletion is noticed](delta-oldest-deletion-ignored.md), `remove_file` records it without column ranges, so no later file is shown to differ.

**Open.** No fix was tried, and no test is written yet.
