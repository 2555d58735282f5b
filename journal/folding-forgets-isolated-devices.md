# A folding lowered `isolated_device_count` (N21)

**Found by** a review of the recorded limits, and reproduced by the storage tester (a model).

**Symptom.** `components` reported 2 isolated devices before an expiry of a link log, and 0 after it.

**Cause.** The folding's net sort removed every event of a link that was down, and with them its devices.

**Fix.** That sort keeps one insertion and one retraction of a record whose events all cancel. No net
count changes, and a filter on any other column still selects the same devices. Failing the job instead would have refused `components` on every folded log.
The manifest field `keep_last_pair` first requested this, and users could set it too. Now the leader's own batches are [marked](net-compaction-forgets-isolated-devices.md).

**Cost.** A folded log keeps two records for each distinct link that is down, where it kept none, and a sort without `net` exports them. No format changes.

**Test.** `test_expiry_folds_a_link_log_into_its_live_links` compares the whole result after each of three foldings.
