# An expiry of a link log failed after it had waited for another removal

**Found by** the operations tester (a model).

**Symptom.** `dataset delete` and `dataset expire` of a link log start together. In 47 of 80 attempts, the expiry exits with status 1:
"records of dataset "links" were removed after sequence=5; compact it again". `compact --net` does the same. A repeat succeeds.

**Cause.** A queued operation starts once the previous change is applied. `CatalogService::wait_for_snapshot_sequence` gives its net sort the
durable sequence, which still precedes that change, so `import_net_records` refuses the output.

**Fix.** A queued operation starts only once the changes of the finished operations on its dataset are recorded, so every snapshot includes them.

**Cost.** It waits for one commit record, which its own acknowledgement needs too.

**Tests.** Both tests of `test_queued_changes.py` failed without the fix.
