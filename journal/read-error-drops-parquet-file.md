# After one `EIO`, the follower gives up a Parquet file (CN10)

**Found by** a clients tester (a model).

**Symptom.** The intact file was not read again.

**Cause.** Arrow's I/O errors counted as invalid input.

**Fix.** A status with an `errno` is an I/O error. The follower also retries any file whose error a second read does not
repeat.

**Cost.** None.

**Test.** `test_a_parquet_file_is_read_again_after_one_read_error` in `tests/test_open_follower.py`.
