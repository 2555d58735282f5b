# `compact --net` lowers `isolated_device_count` (N21)

**Found by** a review of the recorded limits (a model).

**Symptom.** `components` reports 2 isolated devices before a net compaction, and 0 after it.

**Cause.** The net sort removes every event of a link that is down, and `isolated_device_count` counts the devices of the selected records.

**Failed attempt** (7a871df1). The compaction of a link log kept the last pair of each record whose copies all cancel. That preserved every result, but then the command
freed almost nothing, and the storage of `test_nights.py`, which replaces its links each night, could not stay flat. It was undone. One pair per device would free more, but a filter can
select any one record, and would then count other devices. So no compaction can both remove a cancelled record and preserve this count for every filter.

**No compaction can do both.** Take a link log whose only events are (a, b, +1) and (a, b, -1), and another with (c, d, +1) and (c, d, -1). `compact --net` is specified to cancel
both to no record, so their stored states are then identical. Now ingest (a, b, +1) into each. Without a compaction, `isolated_device_count` is 0 for the first and 2 for the second.
So even the unfiltered count needs the name of every device that was ever retired, and a stored counter does not suffice. The membership lists those names. A filtered count needs every
cancelled record. The command either removes them, which is its purpose, or keeps the count. Any two columns can be devices, so this holds for every dataset.

The folding keeps its pairs because an expiry is routine and must not change results. Failing `components` after a net compaction, or reporting null, would break the programs that follow
the manual of 0.4.0, which states the lower count. That count is right for the records of the snapshot, as after `dataset delete`.

**Open.** `test_open_jobs.py` has the expected failure.

**Fixed on the way.** Users could set the folding's internal sort field `keep_last_pair`. The batch's reserved ID now marks a folding, and the field is gone.
`components: only_a_folding_keeps_cancelled_pairs` tests that.
