# The advised `batch repair` changes an export's format (US8)

**Found by** the usage tester (a model). The repair of a CSV export replaced all its files by Parquet. Text addresses and
`--distributed` were lost likewise.

**Cause.** The advice omitted the options, and the repair used the defaults.

**Fix.** `batch repair`, `batch wait` and `batch rerun` take each omitted option from the batch's manifests, so a deleted directory
gets the format of the other jobs. If the manifests disagree, the command asks for the option. An explicit option still wins. The advice has all options.

If every manifest is deleted, [the leader has the encoding](rerun-takes-other-batch-format.md).

**Cost.** One more read of each manifest.

**Tests.** In `tests/test_export_remedies.py`: `a_repair_restores_every_kind_of_job_with_its_options_and_ids` and
`a_repair_of_a_deleted_directory_keeps_the_batch_id`. Both failed on 0.4.0.
