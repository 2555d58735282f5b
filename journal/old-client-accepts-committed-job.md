# A client of 0.4.0 takes an unpublished export for a success

**Found by** a review of the upgrade (a model), and the export tester (a model).

**Symptom.** After `cluster finalize`, `batch wait` of 0.4.0 exited with status 0 for a job in the state `committed`. Its `run --output` ran until each job aborted, and did not name the version.

**Cause.** That client knows no such state and cannot read the parts of a finalized cluster, and its requests name no release.

**Fix.** The programs now send `User-Agent`. A finalized leader refuses each request for a batch with `--output` whose header has exactly the five fields of 0.4.0's programs, in their order, and names the release that is needed.
Other HTTP clients, and that client's other commands, are not affected.

**Test.** `tests/test_old_client.py` sends that header.
