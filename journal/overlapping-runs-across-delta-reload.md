# Overlapping runs stored the reloaded rows of a Delta Lake file twice (TC10)

**Found by** the clients tester (a model).

**Symptom.** A slow run had selected a file. The table deleted it and inserted its rows in other files, which a second run stored. Both committed.

**Cause.** The second run found the removed file unstored, and nothing kept that true.

**Fix.** It guards the path of each such file, and marks the file as removed. An ingest guards the marks of its own files, and refuses a marked one.

**Cost.** One entry per removed file that was never stored, for about 4,096 of the latest per ingest.

**Test.** `test_overlapping_runs_across_a_reload_store_each_row_once` in `tests/test_ingest_delta_reloads.py`.
