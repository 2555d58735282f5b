# A damaged cached table changed a result or ended the worker (LD1, LD2)

**Found by** the leads tester (a model).

**Symptom.** After a bit of a worker's cached copy changed, a count was 600 instead of 900. A read error raised SIGBUS.

**Cause.** The copy was mapped, and verified at most every 10 s. The kernel reads an evicted page again without any check.

**Fix.** A table lives in anonymous memory. Each piece of 32 KiB is read and verified on its first use, and a copy that fails is fetched again.

**Rejected.** Verifying at every opening leaves a running task exposed. `mlock` is limited to 8 MiB for most users.

**Cost.** A worker on which no task has the table open reads and hashes its whole index again. The leader's used pieces cannot be evicted.

**Test.** `test_a_damaged_cached_copy_changes_no_result` in `tests/test_stored_tables.py`.
