# Damaged etcd members

One flipped bit in one member's database changed a stored result, or stopped every coordinator. etcd checksums its log, but
not its database.

## Checksums are not enough

A checksum of each key and value catches a damaged value when it is read. It does not catch a damaged key: the entry leaves
its prefix, and a range read returns the rest without an error. So each supervisor audits its member's whole key space, and
compares it with the other members'. A coordinator takes the lease only through an audited member. An audit that fails
hides the member's log, and the existing procedure for an empty disk replaces it.

The comparison went wrong three times before its tests passed.

| Attempt | Result |
| --- | --- |
| Compare every field of each entry; of two members that differ, the follower yields | A flipped `create_revision`, which nothing reads, made the intact follower rebuild itself again and again. The test took 70 s instead of 9. |
| Compare values, and prefer the member with more keys | A key that was damaged into the range of the chunks left the counts equal, so the leader loaded a catalog without one batch. Chunks no longer count. |
| Suspect a race with the other member's start | A wrong guess for the previous failure. The rule stayed, since it closes a real gap: a member that starts on its own files needs one answer. |

A takeover used to compare the revision of the lease's renewal. Each member evaluates a comparison by itself, and revisions
have no checksum, so one flipped bit could make the members diverge. It now compares the value.

etcd's own `HashKV` was not used. It covers the history since the last compaction, and cannot say which of two members is right.

Two gaps remain. A value that was damaged before the upgrade has no checksum yet, and gets one as it is. And the fence of a
running leader still compares revisions, so damage to those in a running member is not detected by the audit.

## No defragmentation

etcd 3.4.16 is the newest build on conda-forge, and can corrupt a member that applies a snapshot while it defragments.
Offline defragmentation needs a second program. But only an exceeded quota ever required it: compaction already frees
pages for reuse. So the quota is off, and the file keeps its largest size.

## A full disk

Three exits without serving used to mean a damaged directory, whatever the cause. After each exit, the supervisor now tries
to allocate the space that etcd needs, and to bind its ports. It names what fails, and `cluster recover` then keeps the state.
