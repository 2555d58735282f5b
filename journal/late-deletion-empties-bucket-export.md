# A late deletion removed the parts of a later export (CN2)

**Found by** the clients tester (a model). An export lost its connection as it deleted the previous export's parts. After its lock had
expired, the previous job was exported again with status 0. The retried deletion then arrived, and only the manifest remained.

**Cause.** A part's key depended only on the export ID and the format, so it was used again after its deletion had been sent.

**Fix.** Random salts enter the names of parts, staging areas and markers (`bucket_attempt.h`). A part salt is reused only while the
export's area or manifest exists, and parts are deleted only after both are gone. The salts travel in the lock's owner ID, and the leader's
part listings carry the feature version that enables them.

**Rejected.** Another check of the lock only narrows the window. S3 has conditional deletion, but an ETag depends on the content, which a
second export of the job repeats.

**Other requests.** Uploads are listed before the lock is verified and aborted by ID, since a repair uploads to published keys. A missing
assembly or a manifest that a late write replaced makes the holder publish again. `publication_id` keeps a manifest's ETag from recurring.

**Limits.** The salts are empty until `cluster finalize`. A late write can leave hidden staging objects until the next export. A late write
of an area's `id` together with another client's late deletion can still reuse a salt; that is by reading, and untested.

**Cost.** Two exports of one job have different names. An export sends about ten more small requests.

**Tests.** `tests/test_bucket_requests.py`: `test_a_late_deletion_*`, `test_repeated_deletions_*`, `test_a_late_manifest_*`.
`tests/test_bucket_upgrade.py` covers the names of 0.4.0.
