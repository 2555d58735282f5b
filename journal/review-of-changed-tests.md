# Review of the tests that changed after 0.2.0

A model that wrote none of the changes read every removed or changed line of `tests/` and `bench/oracle/` since `80c7efe`, apart from
the generator of the upgrade archives. No seed or data size changed, and [one limit](retries-beside-rewrite-tolerated.md) did.

## Changes that follow a weaker promise

The manual states each of the new behaviors.

| Tests | 0.2.0 | Now | Assessment |
| --- | --- | --- | --- |
| `independent/schedule.py`, two cold starts in `test_metadata.py`, one in `test_catalog_recovery.py` | A cold start proceeds without one etcd member or recorder. | It waits for that process or for `cluster recover --force`. | Availability is lower. The old tests required the timeout after which a rollback was served. All four now assert that nothing is rebuilt, and three that the cluster waits first. The schedule forces even where no wait is needed; `test_catalog_recovery.py` covers that case. |
| `test_identity.py` | A backup at any path replaces a lost cluster. | It keeps the addresses only at the original's path. | A copy cannot tell a deleted original from a renamed one. `test_directory_copies.py` covers other paths. |
| `independent/history.py` | `components` runs on what an expiry left. | It fails unless the job has `allow_expired`. | The workload sets that field, and its oracle and accepted outcomes are the same. `test_retention_answers.py` covers the default. |
| `input_test.cpp` | An unquoted row of strings that is blank or equals the header is stored. | It is skipped and counted. | The manual of 0.2.0 already said so. The test has the unquoted rows again, in a part of an export. |

## Made as strict as before

| Test | Lost check |
| --- | --- |
| `bench/oracle/sorted_output.py` | It accepted any suffix of a part's name. It now allows only a key of 16 hex digits and `.parquet`. |
| `test_stored_sort_aborts_when_a_rollback_is_detected` | It accepted any end of the batch. It now reads the job's error from etcd. |

## Outdated by a correct fix

| Test | Change |
| --- | --- |
| `test_export_faults.py` | No machine publishes before the commit, so the cancellation comes just before it. The last assertion covers more paths. `test_export_commit.py` cancels after the commit. |
| `test_batch_results.py` | A batch with a failed job gives exit status 1. The expected tables are the same. |
| `test_identity.py` | The foreign `identity` file must be kept too. |
| `test_upgrade.py` | The archives of 0.1.0 are only renamed, and every earlier case remains. A killed migration is tested only from 0.1.0. |
| `start_policy_test.cpp` | Two members no longer start without the third unless forced. |
| `stored_format_test.cpp`, `batch_records_test.cpp`, `batch_retention_test.cpp` | Format version 4 |
| `output_store_test.cpp`, `record_writer_test.cpp` | Stricter: a reader may not restart, and no wide delta is allowed. |
| `independent/model.py`, `support/exports.py`, `test_export_replacement.py` | Part names have a key. |
| `test_deployment.py`, `test_storage_groups.py`, `test_ingest.py`, `etcd_test.h`, `simulated_cluster.h` | Only support code changed. |

## Changes after 4bcf050a

A model read the changed lines of the existing tests, and ran the 100 former cases of the changed and deleted test functions on the new programs, without their marks. 89 passed.

| Former test that fails | Assessment |
| --- | --- |
| `add_column`, `retention_answers`, `start_order`, `later_disks`, `upgrade_registry` (two cases) | They asserted a fixed bug's behavior or a former message. The successors check the same data. |
| `ingest_typed_values`, `2a41:4142::` | These bytes now need an option, and a new test checks both readings. |
| `export_remedies`, the missed publication | It required the removal at the exporter's first log line. The successor waits for it. |
| `open_client_finds`, the denied Delta log | Its data files were JSON, which no Delta table has. Parquet files are refused. |
| `open_readers`, `asa_update` | Unchanged, and still an expected failure. |
| `open_recovery`, the stopped upgrade | It allowed 7.5 stall timeouts, and the manual states 11. The successor had no bound, and now has one of 60 s. |

`test_ingest_sampling.py` had lost its check that one sampled packet of 1,500 bytes is scaled, and has it again.
