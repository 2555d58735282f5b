# A second `batch rerun` replaces a CSV export by Parquet

**Found by** the exports tester (a model).

**Symptom.** Without `--format`, the first rerun of a CSV batch writes CSV. Repeated with its `--run-id`, it exits with status 1 and advises
a repair in Parquet. Another rerun of the batch writes Parquet, with status 0. Release 0.4.0 inherits no format.

**Cause.** `inherit_output_options` accepts only manifests with the `submit_unix_ms` of the original batch, which the first rerun has
replaced. By reading, `--addresses` and `--distributed` are lost likewise.

**Fix.** If no directory has a manifest of the original batch, a rerun takes the options of the manifests that its jobs' directories have.
That [took too much](rerun-takes-other-batch-format.md), and now applies only to later manifests, before the cluster is finalized.

**Cost.** One more read for each job in that case. If those manifests differ, the command asks for the option, even with `--only`.

**Test.** `test_a_second_rerun_keeps_the_options` in `tests/test_export_remedies.py`.
