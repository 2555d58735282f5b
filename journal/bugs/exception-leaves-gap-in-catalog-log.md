# An exception left a gap in the catalog's log (OP1)

**Found by** the operations tester (a model). Under `--coordinator-memory 32MiB`, an ingest of 21,500 files failed with "out of
memory", and the next ingest was acknowledged. No later leader could load the log, and `cluster recover --force` restored no dataset.

**Cause.** `CatalogLog::append_change` advanced the catalog's position and then allocated the record. `bad_alloc` between the two went to
the HTTP router, which answered and went on. Recorders stored the stream with its gap, and recovery discarded a copy that did not replay
to its end. `replace_catalog` had the same mistake: after an exception, no later recovery finished.

**Fix.** The record's space is reserved first, where an exception has no effect. The rest of a change, and the replacement of the catalog,
are `noexcept`, so a failure ends the process and the next leader loads the durable history. Recorders refuse a record that does not follow
their last one. Recovery keeps the records before a gap that 0.2.0 stored, and needs `--force` to give up those after it. They are not
replayed, because they can refer to the half-applied change.

**Other handlers that catch `bad_alloc` and go on.** The HTTP router, the RPC server and the operation runner reach the catalog only through
these two functions. The standby's follower discards its copy after any error but a failed read. A recorder appends to a copy of its state,
and truncates the file on failure. The catalog's write and checkpoint threads catch nothing.

**Cost.** A leader that runs out of memory inside a change exits, where it used to go on with a damaged log. No format changed.

**Tests.** `tests/test_catalog_atomicity.py` fails each step of a commit and of a recovery, by `bad_alloc` and by a crash. Without the fix,
`catalog.after_apply-bad_alloc`, `catalog.before_checkpoint-bad_alloc` and `test_recovery_keeps_the_history_before_a_gap` failed.
`CommitLogStoreTest.RecordAfterAGapIsRefused` covers the recorders.
