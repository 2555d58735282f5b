# A retried unlock removed the next export's lock (LD11)

**Found by** the leads tester (a model). The response to the deletion of `_export.lock` was lost, and the retry arrived after the next
export had locked the prefix. That export failed, and left an open upload.

**Cause.** The deletion is unconditional, and every holder uses the same key.

**Fix.** A holder writes a claim under a key of its own, which the next holder deletes. A holder that finds no lock, but still its claim,
restores the lock with a conditional write. The claim has since become an open upload: see [late-lock-creation-fails-export.md](late-lock-creation-fails-export.md).

**Rejected.** A conditional deletion needs a server that supports it. A released lock that stays would add an object to every export.
A lock of unique keys alone would not exclude a client of 0.4.0.

**Limit.** A third export can take the lock in the up to 2 s before it is restored. The second then fails as after an expiry.

**Cost.** One more write and one listing for each lock.

**Test.** `test_repeated_deletions_of_earlier_exports_do_not_affect_a_running_one` in `tests/test_bucket_requests.py`.
