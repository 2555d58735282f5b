# One damaged revision made an etcd member diverge (K6)

**Found by** a review of the journal, and reproduced by the history tester (a model).

**Symptom.** After one flipped bit in a running member, the next leader lacked a finished batch.

**Cause.** Each member evaluates a transaction's comparisons by itself, so the damaged one skipped the leader's writes. A standby then took
the lease through it. A damaged version of a lane key had the same effect, and could also make a leader take a skipped write for applied.

**Fix.** A member that skips any write stays behind in its revision. Before a takeover, the coordinator compares its member's revision
with another member's, and verifies the renewal's checksum. Each supervisor compares revisions every second, and replaces its member. A
repeated write is recognized by the lane key's sealed value.

**Rejected on paper.** Comparing values in the fence: a flipped bit in the value makes the member skip the same writes.

**Cost.** One more write and read per takeover, and 100 ms if the member that is asked first is paused. Three status calls per supervisor
and second.

**Not fixed.** A value that was damaged under 0.1.0 is sealed as it is. No general fix exists. That release stored no checksum, so a
result whose 67 became 66 is byte for byte a valid result for other records. Only a second source could tell them apart, and none
need exist: the job's snapshot may be compacted or dropped, etcd purges its log, and a cluster may have one member. Comparing with
those sources where they survive was not tried. Discarding every result of 0.1.0 would lose intact ones. The catalog is not affected, since its records had checksums.

**Tests.** `test_a_running_member_that_skips_writes_is_replaced_and_elects_no_leader`.
`unverified-results.md` describes how results of 0.1.0 are marked.
