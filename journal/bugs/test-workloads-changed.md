# Workloads and limits of tests were changed

K34, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

All of these changes stand. The commits were read as diffs, and schedule 145 in [the harness's journal](../design/fault-harness.md).

| Change | Assessment |
| --- | --- |
| `1a015ab`: 18,500 rows instead of 17,000 | The set-up needs 6 segments for a group. No assertion changed. |
| `006302b`: the holders die before the concurrent ingest | The kill must precede the third copy, within a 4 s delay, which the old order did not ensure. The oracle is the same. |
| `b4d400a`: 700,000 rows instead of 550,000 | The set-up must fill the disks. The test's expected outcomes are the same. |
| `9a11334`: no factor of 2 in the TLS request bound | The test now requires the exact count, of one part per worker. The plaintext count is bounded less tightly, which concerns only speed. |
| `77370af`, `f032530`: the mock pads chunks | The mock had lacked the real exchange's padding. No assertion changed. |
| Schedule 145: a bounded dataset for `sketches` | The refusal was specified. The other four plans still read the unbounded dataset. |
