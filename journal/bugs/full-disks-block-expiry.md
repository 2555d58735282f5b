# With disks under 2% free, expiry failed (ST14)

Found by the storage tester (a model). It had two causes. The tests are in tests/test_freeing_full_disks.py.

**A link log was refused at once.** Its fold is a stored sort, which could not use the reserve. The leader's own net
sorts now plan with half of the reserve and store their parts in it. Test: `test_a_link_log_expires_within_the_reserve`.

**An expiry or undo whose rewritten segments exceeded the free space failed after 60 s.**

- Cause: a rewrite stages all new segments before its one commit.
- Rejected: deleting in steps. Jobs would read a half-expired dataset, and a new leader would need a stored record of the unfinished expiry.
- Fix: a rewrite that finds a full disk and then finishes no step for 5 s is abandoned. `separate_deleted_rows` then replaces each
  affected segment by two, one with the rows to delete and one with the others, a few at a time. Like a compaction, each commit keeps
  every record and its ingest, so no snapshot changes and a new leader needs no record. The deletion follows in one commit, and writes nothing.
- Cost: on full disks, the deleted rows are written once more, and each commit takes 0.3 to 5 s. Storage tasks have a new field (RPC version 6).
- Limits: two holders need space for one segment. A batch that keeps replaced segments of the dataset for 75 s ends the separation,
  and the error names that cause. A link log still needs space for its folded events.
- Tests: `test_an_expiry_rewrites_more_than_the_free_space`, and the tests after it for a leader crash, a concurrent job, large groups and undo.
