# A log that 0.4.0 stored in parts refuses the replacement of another batch

**Found by** the ingest tester (a model).

**Symptom.** `--replace` of an unrelated batch is refused with "was stored in parts" if the new file starts with the log's first row. A regression of dd269f00.

**Cause.** `check_replaced_files` uses the input's first-record entry, and does not relate it to `replaced_id`.

**Fix.** The first record counts only if a later batch [may have continued](replaced-first-part-of-old-log-repeats-rows.md) the replaced one.

**Cost.** The refusal remains under a leader of 0.4.0, and for a batch that precedes one in which 0.4.0 stored the growth of several logs.

**Test.** `test_only_a_batch_without_a_part_of_a_log_is_replaced` in `tests/test_upgrade_registry.py`.
