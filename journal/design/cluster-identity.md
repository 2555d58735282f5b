# Identities of clusters and directories

A copy of a local cluster's directory had the original's addresses, token and pid files, so its commands controlled the
original. A worker with a disk of another cluster stopped the leader, and could win a forced recovery.

## Foreign disks

Each data directory names its cluster. A process could refuse to start on another's, but then one disk would still fail
`cluster up`. It moves the files to a subdirectory instead, and starts as on an empty disk, which the cluster tolerates.

A cluster of 0.1.0 has no ID, and its hosts must agree on one without a message, so they derive it from the first
coordinator's address. The credentials would have been more random, but they can be rotated.

## Copies

The layout records the path at which it last started. An inode number would also survive a rename, but is not stable on every
file system. A process belongs to the directory that is its working directory, which covers renames and copied pid files.

A copy that starts beside its original needs new addresses, and etcd stores its members' addresses. So the most recent log
starts with `--force-new-cluster`, and the other members join it empty.

That flag drops the entries after the log's commit mark, which etcd syncs late. A backup taken right after an ingest lacked
that ingest. The first remedy ran `cluster recover` by itself, which restored the ingest but discarded the stored job output.
Now the copy appends a commit mark for the whole log first. That writes one record in etcd's private format; the test of
a backup with three members would fail if the format changed.
