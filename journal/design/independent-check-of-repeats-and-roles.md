# Independent check of incremental jobs, repeat detection and roles

A tester (a model) who wrote none of this code compared what clients got back with models in plain Python, on new inputs.
The scripts were temporary; each fixed find has a test.

## Promises and histories

| Promise | Histories | Outcome |
| --- | --- | --- |
| An incremental sort has the rows of a full sort, in order, whatever files its previous export lacks. | 170 nights of 7 sorts in 13 histories, exported by the client, to shared and local directories, and to MinIO. Copies of one record were a fifth of a day, with hot keys, `net` and unmatched retractions. Between nights: late rows, retractions, undo, `--replace`, deletion, expiry, `add-column`, compaction, and deleted, overwritten or touched files. During nights: a second loss, a killed client, worker, leader or exporter, a pause, and `batch repair`. | No wrong row, count or order, and no failed batch. See find 6. |
| Losing summaries costs a grouped job only time. | 187 nights of 5 jobs, with up to all summary files damaged before and during the batch, kills, pauses, and the same changes except expiry. | No wrong row and no failed batch. |
| `--skip-stored` and `--follow` store each row once, also in a cluster stored by 0.3.1. | 3 histories of 30 steps: appending, rotation by rename, gzip and copy with truncation, `add-column`, two followers, and kills. | Both histories with `--follow` were exact. The one with `--skip-stored` ended at its first step with find 4. |
| A retracted file's next version is stored in full. | 50 sequences of ingests, retractions and undos at one path, 14 of them across an upgrade from 0.3.1. | Finds 1, 3 and 5. |
| Concurrent LLDP ingests never store two spellings of a device. | 4 times 24 clients, twice with a killed leader. | Exactly the acknowledged links, in one spelling. |
| Each role can do its work and nothing else, also after `cluster recover`. | 101 commands, with and without TLS, on two disks per worker: gensort and raw input, MinIO, incremental exports, a lost disk, two recoveries, and a revocation under `--follow`. The sorts above ran as `read` and `ingest` tokens too. | Find 2. |

Not checked: CSV exports with missing files, hundreds of missing files in one job, a machine that returns, and a failover to a standby; each killed leader was restarted.

## Finds

| | Find | State |
| --- | --- | --- |
| 1 | The second update of a snapshot file by `--retract` was refused as a grown or edited retraction. The advised `--skip-stored` then left the old rows in the dataset, with exit status 0. | [Fixed](../bugs/retracted-files.md#the-second-retraction). |
| 2 | An administrator's `batch repair` made the export the administrator's, so the exporters denied every later night of its `read` token. | Fixed: a repair belongs to the repaired batch's owner, and a batch's export to the batch's owner. |
| 3 | If 0.3.1 stored the first version and 0.4 retracts it, the retraction of the grown second version is still refused. So is the third version, if the second was stored with `--skip-stored` and then retracted. | Open. Each error names a new `--batch-id`. |
| 4 | A file that 0.3.1 stored, and that grew and was rotated before 0.4 saw it, is refused if its old path has a new file. | Documented. The error names the remedy. |
| 5 | A retraction after `add-column` does not mark an earlier file as retracted, so its grown version is refused. | Open. The error names a new `--batch-id`. |
| 6 | `batch repair` can succeed and leave a part that was overwritten with as many bytes. | It promises only missing parts. The next night replaced each such file. |
