# A manifest with reordered keys could not reattach (YL11)

**Found by** the clients tester (a model). The repeated `--run-id` was refused as "another manifest".

**Cause.** The leader compared the manifests' text.

**Fix.** It compares the documents, ignoring the order of object keys. The stored form is unchanged, so batches of earlier releases reattach.

**Cost.** None.

**Test.** `test_a_manifest_with_reordered_keys_reattaches` in `tests/test_batch_results.py` failed without the fix.
