# A backup took the identity of an existing original

OP7, found by an operations tester (a model).

**Symptom.** A backup from 0.1.0, or one whose original had been renamed, started with the original's ID, addresses and
credentials. A `dataset drop` on the backup later dropped the original's dataset.

**Cause.** A copy was recognized only by finding the original at the recorded path.

**Fix.** `cluster.json` records the directory's device, inode and birth time, which a rename keeps and no copy has. A
copy at another path gets its own identity, whether or not the original is found. A release's layout has no such record;
it counts as a copy if every data file is older than `data/` itself. A renamed cluster remembers its earlier paths, and
gives up its identity once a backup has been started at one of them. An export root inside the cluster directory moves
with it.

**Rejected.** Keeping the identity when the original is gone: a copy cannot tell a deleted original from a renamed one.

**Cost.** A backup keeps the addresses and credentials only at the original's path, and one from 0.1.0 never does. A
move to another file system counts as a copy. Layout version 2.

**Not covered.** [A copy with links](linked-copy-takes-identity.md) was fixed later. A release's
layout needs a file system with birth times and a copy that kept modification times. An export root outside the
directory stays shared; exporters write only where `--output` says.

**Tests.** `tests/test_directory_copies.py`. `test_a_backup_replaces_a_lost_cluster` now restores at the original's
path.

The cases that are not covered have no test.
