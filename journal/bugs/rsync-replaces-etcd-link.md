# Copying a host's directory replaced a linked etcd directory (OP9)

**Found by** the operations tester (a model).

**Symptom.** After "Add workers" and a restart, etcd was new and empty, and results and stored output were gone.

**Cause.** `hosts/HOST/data/metadata-N/bootstrap` stayed forever, so `rsync -a` replaced a symbolic link with a directory that
permitted a new etcd.

**Fix.** `hosts/HOST` has no `data/`: [the workers show that a cluster is new](replaced-control-hosts-serve-empty-catalog.md).
`cluster init` and `cluster decommission` remove the marker of an earlier release. Only configuration and credentials remain to be copied.

**Cost.** That of the linked fix.

**Test.** `test_copying_a_host_directory_keeps_a_linked_etcd_directory`. It replaces the tester's script, whose set-up renames
`data/metadata-N` before the first start, when that directory no longer exists.
