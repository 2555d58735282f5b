# On SeaweedFS, a client that had lost the bucket lock replaced the later export

**Found by** the tester of the [lock's fix](late-lock-creation-fails-export.md) (a model), which caused it.

**Symptom.** A client was paused for over 20 s, and another export took the lock and succeeded. The first then published its own export over it, with exit status 0.

**Cause.** SeaweedFS 4.18 answers ListParts for an aborted upload with an empty list, not an error. The claim had no parts, so it always looked open.

**Fix.** The claim has one part, and counts as open only while the server lists it.

**Cost.** One request per lock.

**Test.** `test_a_lock_is_lost_although_the_server_describes_its_aborted_claim`, with a proxy that answers in that way.
