# A damaged result of 0.1.0 was served

**Problem.** Release 0.1.0 stored results without a checksum. A 67 that became 66 on disk was sealed and served after the upgrade.

**Options**, of which only the last was built.

- Verify against etcd's log. It is purged, and its format is private.
- Compute the job again. Its snapshot need not exist.
- Withhold every result of 0.1.0. Intact ones would no longer open.
- Mark them. Such records have no header and are never rewritten, so they are recognized also after 0.2.0 or 0.3.x has sealed them.
  The commands that deliver an answer (`run`, `batch wait`, `batch results`) fail and name the rerun. The others show the value with the mark.

**Limit.** A program that reads `result` from `batch show` or over HTTP must check the mark. Intact results are marked too.

**Test.** `test_a_result_that_was_damaged_before_the_upgrade_is_not_served_as_verified`.
