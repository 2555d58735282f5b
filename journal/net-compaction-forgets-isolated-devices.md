# `compact --net` lowered `isolated_device_count` (N21)

**Found by** a review of the recorded limits (a model).

**Symptom.** `components` reported 2 isolated devices before a net compaction, and 0 after it. Users could also set the folding's internal sort field `keep_last_pair`.

**Cause.** The net sort removed every event of a link that was down.

**Fix.** Any net sort that the leader runs to replace a link log's records keeps the last pair of a record whose copies all cancel. The batch's reserved ID marks it, so the field is gone.
One pair per device would free more, but a filter can select any one record, and would then count other devices.

**Cost.** On a link log, `compact --net` frees only repeated pairs and those of records that stay live. A log whose links are all new each night grows, so `test_nights.py` now gives its edges other column names.

**Open.** Another dataset's net compaction, and `/replace` with a user's sort, still forget such devices. Any two columns can be devices, so keeping their pairs would leave `compact --net` almost nothing to remove.

**Tests.** `components: a_net_compaction_keeps_the_isolated_devices_of_a_link_log`. `test_open_jobs.py` has the open case.
