# `dataset delete` and `compact --net` fill half-full disks (SG4)

**Found by** the storage tester (a model).

**Symptom.** A deletion of 1% filled disks from 70% to 99%, and ingests failed. Beside a held snapshot, they stayed full. `compact --net` did the same from 51%, and then failed.

**Cause.** No rewrite asked the ledger. A deletion turned to small steps only after it had found a full disk.

**Fix.** `GroupRewriter` books every copy of each step in the ledger before any step starts. A requested change leaves 10% of the capacity, or three quarters of the free space
if that is less. If it does not fit, it writes nothing and separates its rows in steps. The rest may use all the space only if its commit frees it: a change
beside a held snapshot fails and names `batch delete`. The sort of `compact --net` is planned within the same limit, and its output has two copies instead of three.

**Failed attempts.** Booking each step at its start let a hopeless deletion write for 20 s, as earlier reservations expired. The workers' reports lag by a second, so
a deletion right after an ingest still filled the disks; rewrites now also count the last 5 s of growth of the stored copies.

The disks tester (a model) found two regressions of the first version. One full worker blocked every change, since a third copy was booked on it (DK1); a change now needs
the space only in two domains. And third copies of stored outputs were made to leave 10%, so `cluster wait` (DK2) and the decommission of a dead worker (DK5) never ended on fuller disks; that is undone.

**Cost.** The estimate is the size of the rewritten segments, so a change that removes most of their rows turns to steps, or fails beside a held snapshot, sooner than it must.
A change that does not fit waits 7 s before its steps. `compact --net` of a dataset above about 35% of the disks fails, possibly only after its sort.
The third copy of a stored output can still take the headroom. The expiry of a link log can still use all the free space, since it must work on full disks.

**Tests.** `test_rewrite_space.py`; `disk_space_ledger_test.cpp`: `RewritesOnASharedFileSystemLeaveSpaceForIngests`.
