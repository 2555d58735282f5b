# Independent check of 0.4

A tester (a model) who wrote none of the checked features combined them in one history. **The last pass checked b8a09cb4. It found no lost record and no
wrong result, but 5 of its 36 histories ended with an export error** (finds 5 and 6).

    PYTHONPATH=tests python -m independent.combined DIRECTORY --seed N [--old-program TERCET_OF_0.3.1]

The seed fixes each client's choices, but not their interleaving. The command is not in `make test`, since it does not pass 20 times in succession.

## Promises

Six clients run for 180 s on 4 to 6 machines with mutual TLS and four disks each. Every call is recorded, and a model in NumPy replays the changes by their sequences.

| Promise | Check |
| --- | --- |
| An acknowledged change is kept, and a job reads exactly its snapshot. | Sequences are unique. A snapshot is at least the last acknowledged one, and has the model's records. |
| A repeated batch ID, `--skip-stored` and `--follow` store each row once. | Clients and followers are killed and repeated. Each new or grown file gives exactly one ingest. |
| `--replace`, undo, deletion, expiry, `add-column`, netting and `table put` are atomic. | They run beside ingests and jobs, except that netting excludes ingests. A deletion's `removed_record_count` equals the model's. |
| A sort is an ordered permutation, and an export with a manifest is complete. | Every row, rank and partition, in Parquet, CSV and on stdout; from the client, shared and local directories and MinIO; also after `batch repair` |
| Statistics are exact or within their bounds, also with `limit` and stored tables. | Each result is compared with its definition. |
| Kept work changes no result. | The same checks apply to consecutive incremental batches, between which files are deleted. |
| Round budgets and memory caps hold. | `rounds.used` of each job, and the live workers' peaks after each fault |
| An old catalog is not served. | Before `cluster recover`, `dataset describe` must fail, wait or be current. |
| Faults cost only time, and role tokens survive them. | Every call must succeed. Jobs use a `read` token, and ingests an `ingest` token. |

The faults are kills, pauses and partitions of machines, racks, leaders and exporters, an empty or old failure domain, one failed disk, and an old or empty catalog.

## The last pass

Seeds 50 to 85 each had 200,000 initial flows. With the odd seeds, 0.3.1 stored half of them. Failpoints forced key windows, threads, fragments and spills in some seeds.

- 403 faults and 1,195 killed clients
- 8,370 ingest calls, 468 deletions, 205 undos, 185 expiries, 99 added columns and 116 repairs
- 15,581 checked jobs, of which 6,677 were sorts, 1,290 ran in key windows, 2,655 reused kept work and 1,056 had retries

Temporary scripts covered the rest.

| Subject | Outcome |
| --- | --- |
| The 400 nightly jobs and two ingest clients on nine workers, while the leader's rack is destroyed, partitioned or paused | In five of six runs, no job aborted, no ingest failed and the oracle agreed. Three of the six used b8a09cb4, and one of those was invalid (find 4). |
| Retry charges, on an earlier build: six sorts with up to 12 kills of several workers, some with the leader | With faults, the packets between workers never exceeded `network_bytes` plus `retry_bytes`. |
| About 50 new inputs, on an earlier build: expired times, table formats, ambiguous files, grown files and output paths | Find 2. A Zeek row with `orig_ip_bytes` but no `resp_ip_bytes` counts the latter as 0, without a note. |

**Not covered:** the joint publication of sorts from 500 machines on (`sort.publish_together`), components and grouped percentiles in the combined history,
denied requests, equal estimates on two clusters, and a catalog loss during a call.

## Finds

| | Find | State |
| --- | --- | --- |
| 1 | An incremental sort with missing files or late rows failed its verification in key windows. | [Fixed](../bugs/kept-rows-in-key-windows.md). |
| 2 | DuckLake and transactional Hive tables were read as directories of files. | [Fixed](../bugs/table-formats-read-as-directories.md#logs-in-a-database). |
| 3 | The example of `dataset delete` had addresses without quotes, which the command refuses. | Fixed. |
| 4 | If a finished job's directory is deleted during `run --distributed`, the command exits with status 1 and "cannot make canonical path". | The message names no remedy. I first blamed the loss of a rack. But my script emptied each of its processes' `data_directory`, and an exporter's is the shared export root. |
| 5 | A killed `run` to local directories is repeated while a machine is down. For a job that had already succeeded, it exits with status 1 and advises `batch repair`, instead of repairing it (seeds 65 and 81). | Open. |
| 6 | After an incremental export was repaired, `batch repair` with the original ID can exit with status 1 and name the repair's ID (seeds 53, 71 and 83). | Open. The docs allow this if the incomplete jobs belong to several batches. The check does not follow the advice. |
| 7 | Before b8a09cb4, a machine was killed during the repair of an incremental sort. The repair exited with status 1 because an assembled part was missing, after three of four machines had published (seed 37). | Open. Seen once; the cause is unknown. The error advises another repair. |

Finds 4 to 7 have no deterministic test, and their advised commands were not run.

## Changed tests

These are as strict as before:

- 45a45079 reserves `RpcTest`'s port, and changes no assertion.
- b82864c2 waits for two polls in `test_the_shuffle_output_of_a_failed_disk_is_recomputed`. A worker that did not report its lost outputs would still fail the test.
  It no longer covers a reader that notices the disk first. That occurred in two combined histories, with right results.
- From 45a45079 to b8a09cb4, two removed tests have replacements in `test_ingest_retractions.py` and `test_docs.py`, and the grouped output of `test_disk_budget.py` is stricter.

`ScansAreNotMinimizedForDataThatFitsMemory` now compares two sizes on a smaller cluster, since its old cluster is meant to need only two scans. A new test requires exactly that.
