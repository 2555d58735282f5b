# Before `cluster finalize`, an ingest that ran across a restore omitted or repeated rows

**Found by** a tester (a model) of the [fix for finalized clusters](ingest-trusts-registry-across-restore.md).

**Symptom.** `--skip-stored` selected a grown log, the cluster was restored from a backup without the log's start, and the ingest stored only the tail. A file that another run stored after the restore was stored twice.

**Cause.** At feature version 6, a guard has only a change index, which the restored history uses again. The client reads the registry before it opens its upload, so nothing tied the two to one history.

**Fix.** If the leader's position has no history, the client keeps a hash of each lookup's result, and repeats the lookups before the commit. It selects its files again if an entry has vanished,
if one of the guard's keys has another result, or if the change index has fallen. The upload is open by then, so a later restore fails the commit.
Changes to other keys are ignored, or frequent ingests of other files would make a long one start again without end. The entries of skipped files get the same check before they are written.
No message changes, and the leader may be of 0.4.0. The client must be of 0.4.1.

**Cost.** Only before `cluster finalize`: 24 bytes per lookup in the client, and one more request per 4,096 compared keys before each commit and each write of entries.

**Open.** The write of a skipped file's entries has no upload. A restore between the check and that request still registers the file, which later runs skip (an expected failure).
The client must be paused there, or the cluster must stop there and be restored within the request's minute of retries. The request of version 6 can only demand that keys are unchanged since an index,
not that one exists. Omitting the write would lose the paths of rotated logs.

**Test.** `test_ingest_across_restore.py`. The four `unfinalized` cases failed before the fix.
