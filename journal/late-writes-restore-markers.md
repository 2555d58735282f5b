# Late requests put markers into a finished export in a bucket

**Found by** CI, in the seeded test of bucket requests. After the late requests, the manifest and its parts were right, but a reader of the
listing failed. The run did not record the keys, and 32 further schedules passed. A replay of one export's writes after the next export gives the same
result each time. The test now prints the keys.

**Cause.** A marker is a copy of a source object that is deleted with the lock. There were two gaps.

- The source was a plain write. A late copy of that write created it again, and a late copy of a marker then succeeded.
- The holder deleted its source after its markers. One late request in between restored a marker, and the export exited with status 0.

**Fix.** The source is written as a multipart upload, whose completion takes effect at most once. The holder deletes it before the markers.

**Cost.** Five more requests for each publication.

**Test.** `test_replayed_writes_of_an_export_do_not_change_a_later_one` and `test_a_late_copy_does_not_restore_a_marker_of_its_own_export` in `tests/test_bucket_replays.py`.
