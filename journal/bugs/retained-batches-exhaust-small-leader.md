# Retained batches exhaust a small leader (WK7)

**Found by** tester of the documented limits (a model). From about 11,500 retained batches, a 32 MiB leader runs out of memory,
and later restarts in a loop.

**Cause.** Admission did not count the summaries, of about 1 KiB each, or the snapshots that they held. Each start, listing and expiry
copied them all, and a start read them in pages of 2 MiB.

**Fix.** A summary is packed into 350 bytes and unpacked one at a time. A finished batch holds only its snapshots' sequence. Pages shrink
with the cap. Admission counts the summaries, and each of the two retention classes may take a third of the usable memory. A 32 MiB
leader accepted 39,600 batches and started with them.

**Cost.** Under a small cap, one-off queries that hold snapshots are deleted before there are 20,000.

**Test.** `test_the_smallest_leader_starts_with_many_retained_batches` and `test_retained_batches_leave_memory_for_a_query` in
`tests/test_small_leader.py`.
