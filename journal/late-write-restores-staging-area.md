# Two late requests deleted the parts of a finished export in a bucket

**Found by** a search for the mistake of [late-writes-restore-markers.md](late-writes-restore-markers.md) elsewhere (a model).

**Symptom.** Job A was exported, then job B, then A again. Only `_manifest.json` remained, after status 0.

**Cause.** A late write created the `id` of A's first staging area again. The second export of A continued that area, and so had the first one's
part names. B's late deletion of those names then removed the parts.

**Fix.** `id` is written as a multipart upload that the area records, and is completed after a check of the lock. The completion takes effect at most
once, and not after the area's removal.

**Cost.** Six more requests for each export.

**Test.** `test_a_replayed_staging_area_does_not_lead_to_names_that_are_being_deleted` in `tests/test_bucket_replays.py`.
