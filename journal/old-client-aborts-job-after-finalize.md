# After `cluster finalize`, an old client aborts its job for retries

**Found by** the operations tester (a model).

**Symptom.** `run --output` of the previous release is accepted by a finalized cluster. It exits with status 4: "retries repeated its full
shuffle 2 times". No message names the version.

**Cause.** The client cannot decode a worker's response, and reports a failed source, so the leader recomputes the part. A submission does
not check the client's feature version.

**Test.** `open_operations_finds: export_by_an_old_client_succeeds_or_names_the_version`.

**Open.**
