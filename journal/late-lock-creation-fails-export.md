# Two late requests for a bucket's lock failed a running export, or returned a lost lock

**Found by** the seeded test of bucket requests, in 3 of 20 schedules. The second symptom was found by reading the code (a model).

**Symptom.** An export without a competitor exited with status 1 and "another export is writing". A client that had lost its lock
could also take itself for the holder again, and write its markers into its successor's finished export.

**Cause.** `_export.lock` and the holder's claim were plain objects. A late deletion and a late creation put an earlier client's lock in place of the holder's.

**Rejected.** The holder takes back a lock whose owner has no claim object. A late write of that claim defeats it, as it does every
scheme whose state the client chooses: the late requests can repeat any sequence of such writes.

**Fix.** The claim is an open multipart upload, whose ID the server chooses. A client holds the lock while its claim is open, and a new
holder aborts all other claims. `_export.lock` only makes competitors wait, and its renewal restores it. A holder still yields to the
lock of a client of 0.4.0, which aborts no claim.

**Limits.** A real competitor can take the lock in the up to 2 s before it is restored. A late creation makes the next export wait up to 20 s,
and a waiting export takes three late versions of the lock for a running one. Before `cluster finalize`, a lock has no claim.

**Cost.** Four more requests for each lock, and one more for each check or renewal. A killed client leaves a small upload until the next export.
A lifecycle rule that aborts the claim fails the export. MinIO's default does so after 24 hours.

**Test.** `test_replayed_requests_for_the_lock_fail_no_running_export` and `test_replayed_requests_do_not_return_a_lost_lock` in `tests/test_bucket_replays.py`.
