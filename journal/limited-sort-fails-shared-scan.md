# A filtered `limit` sort failed every job of its scan (SO2)

**Found by** the sorts tester (a model).

**Symptom.** Beside another job on over 8 MiB per worker, both failed with "the scan did not declare word 7".

**Cause.** `select_words` omitted the words of a task whose limit excluded the block. If another task needed the block, `add_block` still passed it to the first.

**Fix.** Both use one predicate, `selects_block`. A limit only narrows, so a task that was excluded stays excluded.
The other exclusions (filter bounds, value filters, segment selection and key ranges) were already tested in both places.

**Cost.** One comparison of bounds per task and block.

**Test.** `tests/test_shared_scans.py`.
