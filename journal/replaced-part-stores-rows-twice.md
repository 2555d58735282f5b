# `--replace` of a part of a log or table stored rows twice (TC2, TC3)

**Found by** the clients tester (a model).

**Symptom.** Two batches stored a log or a Delta Lake table. A corrected copy at another path, or the whole table with `--batch-id`, replaced one of them. The other's rows then counted twice.

**Cause.** The check looked only at the paths of the input, and `--batch-id` skipped the comparison with a table's stored files.

**Fix.** The [listing of the index](undone-part-of-previous-release.md) shows whether the batch omitted records, or whether a live batch continued one of its files. A table's files are compared also with `--batch-id`.

**Cost.** `--replace` reads the index. A file with only the corrected part is refused too, and needs an undo and an ingest. A growth that 0.4.0 stored does not name the batch that it continued, so it is [derived from the digests](replaced-first-part-of-old-log-repeats-rows.md) (SP12, TF13).

**Test.** `test_one_part_of_a_log_is_not_replaced_from_another_path` and `test_a_table_does_not_replace_one_of_its_two_batches` in `tests/test_ingest_replacement.py`.
