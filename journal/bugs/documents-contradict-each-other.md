# The documents of 0.2.0 contradict each other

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
