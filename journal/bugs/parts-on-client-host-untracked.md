# Parts on the client's host are not tracked

CL16 = H4. Found by the client tester and the history tester (models).

**Symptom.** With the client on a worker's host, that host's parts had no `machine`, never appeared in `lost_parts`, and held
no snapshot.

**Cause.** The exporter's directory was dropped as a duplicate of the client's, which had no name.

**Fix.** The client's directory gets the machine of the one exporter that sees it. If two see it, it is shared. Both original
scripts parse the old part names, so reader-mixes-two-exports.md outdates them.

**Cost.** If only one exporter answers, a shared directory also counts as that machine's.

**Test.** `test_export_commit.py`: `parts_on_the_client_machine_are_tracked`.
