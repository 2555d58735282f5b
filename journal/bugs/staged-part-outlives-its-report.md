# A staged part was published after its report was lost

**Found by** the developer (a model) who made the leader verify recomputed parts.

**Symptom.** A sort exported wrong records with exit 0, given a planted wrong computation, a kill of the leader and the workers
before the round was in the ledger, and the loss of their scratch files.

**Cause.** The new leader verified the second computation, and the client kept the first.

**Fix.** A staged sort part has the hash of its task's report in its name. Before it assembles the export, the client compares
those hashes with a digest of the verified reports. A mismatch fails the job.

**Rejected.** Storing each hash in the ledger before the part is listed would make every part wait for etcd.

**Cost.** New fields in the exporters' messages, within RPC version 6.

**Test.** `test_recomputed_parts.py`: `a_staged_part_with_other_records_is_not_published_after_its_report_is_lost`,
`a_new_client_verifies_the_parts_that_were_staged_under_an_earlier_leader`.
