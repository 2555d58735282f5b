# The documents contradict each other

## The documents of 0.2.0

**Found by** the reviewer of the promises (a model), who listed 15 pairs of statements. The numbers are those of that list.

| No. | Subject | Resolution |
| --- | --- | --- |
| 1 | Faults only cost time, or abort jobs | The stronger statement cannot hold: a job must abort when retries reach its round budget, and cannot read data whose copies are all down. The README says so. |
| 2 | `components` names a larger budget | Its plans of three rounds exist for every graph. The refusal is for disk space or the deadline, which no plan can ignore. |
| 3, 4 | Replacing an export, and its manifest | Exports have one commit point, and a failed job publishes nothing. A file system without an atomic exchange, and several machines, cannot publish in one step, so the manifest comes last. |
| 5 | A snapshot with one commit record | The system keeps the stronger promise: [job-reads-single-commit-record](job-reads-single-commit-record.md). |
| 6 | An ingest waits, or fails | Both pages give the timeout of two minutes. |
| 7 | A batch ID is stored once | A finite catalog cannot remember every ID: [batch-ids-are-forgotten](batch-ids-are-forgotten.md). Every page gives or links the limit. |
| 8 | Named batches with hexadecimal names | The system keeps the stronger promise: [run-id-guessed-from-its-text](run-id-guessed-from-its-text.md). |
| 9 | A filtered sort fails after its sample | A filter's selectivity is unknown before a scan, and refusing by the worst case refuses sorts that fit. The README's known issues have what remains. |
| 10 | `isolated_device_count` after folding | It counts devices of stored records that have no live link. Folding and `compact --net` exist to delete those records, so they cannot keep it. No net count changes. |
| 11 | `epsilon` below its limit | The value is valid, but no plan meets it, so the job is refused with exit status 3, as `statistics.md` says. |
| 12 | The token on etcd's listeners | etcd requires a cluster certificate instead, and both pages say so. |
| 13 | A copy never reaches the original | That holds for a local cluster. A deployment's directory has no data, and is the client's configuration. |
| 14 | One write to scratch space | A part larger than memory needs a second pass in any external sort. The one remaining statement has the exception. |
| 15 | Copysets of three, and up to eight copies | The copyset gets the first three copies, and `storage.md` says where the others go. |

**Cost and tests** are those of the linked fixes. The other changes are to the documents only.

## The documents of 0.4.0

**Found by** the reviewer of that release's promises (a model), who listed 22 pairs. "The interface" is the specification from which 0.4.0 was built.

| No. | Subject | Resolution |
| --- | --- | --- |
| 1 | The charge for a lost task | The stronger statement holds: its whole input. |
| 2 | Every sort verifies its input | The system keeps it, also in filtered and incremental windows. |
| 3 | Name order in an incremental export | It holds within each directory, which `test_incremental_sort.py` checks. Across directories, the manifest has the order. |
| 4 | A sort "always takes 2 rounds" | `limit` and the size probe are now named there. The budget holds for each. |
| 5 | An upgrade restarts or aborts jobs | A rolling one restarts them. An upgrade from 0.3.1 or earlier aborts them, and `batch rerun` reads their snapshot. |
| 6 | A job waits for a committed ingest | For 1.5 s. A longer wait would stop all jobs while a recorder is down, for an ingest that is not acknowledged. |
| 7 | Too few witnesses | An ingest waits, and then fails. Both pages say so. |
| 8 | A cold start without a control host | The table now has that condition. The wait is a known issue. |
| 9 | Stored rows in `/results` | The API has the first 10,000, as its description says. |
| 10 | A bound on `end_time` after an expiry | The system keeps the stronger promise, and fails the job. |
| 11 | The estimate for 48 GB | `plan` prints 2.4 hours. The other figures were of an earlier planner, and are only in [time-estimate](time-estimate.md). |
| 12 | `epsilon` below its limit | It is refused, with status 3. The table of states now says so. |
| 13 | Programs for 0.3.1 keep working | Not where 0.3.1 lost or misread data. The changelog has each step. |
| 14 | Every addition reaches HTTP and Python | Not kept for ingest, bucket exports and `--follow`, which are work of the client's program. Python runs that program. Adding them would be a feature. |
| 15 | A revocation takes 10 s or 14 s | The system keeps 10 s: [slow-clock-extends-a-capability](slow-clock-extends-a-capability.md). |
| 16 | An `ingest` token reads device names | It needs them to store a device under one spelling. It reads no other column. |
| 17 | The fields alone select the estimator | The dataset's size does too. What the interface protects holds: the result does not depend on what was kept, or on the cluster. |
| 18 | `reuse` of a job that keeps nothing | It counts what the job scans, which is whole groups. An exact count would need another pass. |
| 19 | Reruns read a dropped table | For a day, and for as long as a batch holds the snapshot. Keeping every table for ever would fill the disks. |
| 20 | Uploads of a killed export | The next export aborts them, except those of an assembled export, which a repeat of the command can still publish. |
| 21 | A failed disk costs only what it held | Not after a stall: nothing but a restart frees a thread that waits in the kernel. No record is lost. |
| 22 | A first `timestamp` column | It was refused; see the known issues or its own entry. |
