# After `cluster finalize`, an old client aborts its job for retries

**Found by** the operations tester (a model).

**Symptom.** `run --output` of the previous release is accepted by a finalized cluster. It exits with status 4: "retries repeated its full
shuffle 2 times". No message names the version.

**Cause.** The client cannot decode a worker's response, and reports a failed source, so the leader recomputes the part. A submission does
not check the client's feature version.

**Fix.** A response with an unreadable feature version is the client's failure, not the worker's. The job fails at once with status 1, and
its error names both versions.

**Not covered.** The released client of 0.4.0 keeps its message, because a submission does not state the client's version.

**Test.** `test_old_clients.py`: `an_export_by_an_old_client_names_the_version`.
