# A damaged result of 0.1.0 was served

**Problem.** Release 0.1.0 stored results without a checksum. A 67 that became 66 on disk was sealed and served after the upgrade.

**Options**, of which the last two were built.

- Verify against etcd's log. It is purged, and its format is private.
- Compute the job again. Its snapshot need not exist.
- Withhold every result of 0.1.0. Intact ones would no longer open.
- Mark them. Such records have no header and are never rewritten, so they are recognized also after 0.2.0 or 0.3.x has sealed them.
  But a program that read `result` without checking the mark still got the damaged value.
- Serve them as `unverified_result`, with a `verification_error` that names the rerun. No reader gets the value by accident, and none is lost.

**Limit.** Intact results have no `result` either.

**Test.** `test_a_result_that_was_damaged_before_the_upgrade_is_not_served`.
