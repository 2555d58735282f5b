# A compacted Delta Lake file was stored again after a commit restated it (RV2)

**Found by** the reviewer (a model).

**How it showed.** After OPTIMIZE and a commit that adds the file again with new statistics, `--skip-stored` stored 400 records instead of 200.

**Cause.** The last commit that added a path decided whether it was rewritten, and `dataChange` was not read.

**Fix.** A restated file keeps its provenance, and so does a rewritten one that a RESTORE adds again. Any other file that is added with `dataChange`
false counts as rewritten. It costs nothing.

**Test.** `test_a_compacted_file_is_refused` in `tests/test_ingest_delta_history.py`.
