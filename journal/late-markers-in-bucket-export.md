# A paused client left markers in the next export (N37)

**Found** in the known issues of 0.4.0. A client that paused for 20 s as it began to publish wrote its markers into its successor's
finished export, and readers of a pattern failed until another export.

**Cause.** A marker's write did not depend on the lock.

**Fix.** A marker is a server-side copy of an object that the client writes before it verifies its lock, and that the next holder
deletes first. A late copy fails with status 404. [late-writes-restore-markers.md](late-writes-restore-markers.md) closes two gaps of this.

**Rejected.** A late client that deletes its markers afterwards can be killed before it does.

**Unchanged.** A client that is killed during its publication leaves its markers until a repeat or the next export, since the prefix may
then hold parts of two exports.

**Cost.** One more write and one more read for each publication.

**Test.** `test_a_late_write_does_not_change_a_later_export` in `tests/test_bucket_requests.py`.
