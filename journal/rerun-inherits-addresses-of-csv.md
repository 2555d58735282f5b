# A rerun as Parquet inherits `--addresses` from a CSV batch

**Found** by an export tester (a model), in unreleased code. After `--format csv --addresses text`, `batch rerun --format parquet` wrote text addresses, but only if no manifest existed.

**Cause.** A manifest has `addresses` only for Parquet, but the batch's stored `encoding` has it for every format.

**Fix.** `read_published_options` uses the stored `addresses` only for Parquet.

**Test.** `a_rerun_as_parquet_inherits_no_addresses_from_a_csv_batch` in `tests/test_export_encoding.py`.
