# The journal

`design/` has one file for each design decision: the problem, the options with their measurements, the wrong guesses, and the choice. `bugs/` has a short
note for each bug, named after its symptom; search it with `grep`. An entry describes the code as it was when the entry was written. The
[manual](../docs/README.md) describes the present.

Start with [the record model](design/record-model.md), [the shuffle](design/shuffle-design.md), [the sort](design/sort-design.md),
[the scheduler](design/scheduler.md), [commit records](design/storage-commit-records.md) and [what the code assumes of others](design/outside-assumptions.md).

## Records and input

[record-model](design/record-model.md), [word-codec](design/word-codec.md), [compact-encoding](design/compact-encoding.md),
[segment-format](design/segment-format.md), [ordered-segments](design/ordered-segments.md), [filters](design/filters.md),
[batch-filter](design/batch-filter.md), [input-readers](design/input-readers.md), [collector-conversions](design/collector-conversions.md),
[sampling-rate-rule](design/sampling-rate-rule.md), [lines-above-the-header](design/lines-above-the-header.md),
[identical-inputs](design/identical-inputs.md), [file-registry](design/file-registry.md), [following-a-directory](design/following-a-directory.md)

## Storage

[storage-placement](design/storage-placement.md), [copyset-table](design/copyset-table.md), [fourth-copy](design/fourth-copy.md),
[segment-groups](design/segment-groups.md), [ingest-index](design/ingest-index.md), [several-disks](design/several-disks.md),
[disk-space-ledger](design/disk-space-ledger.md), [size-probes](design/size-probes.md), [changing-a-dataset](design/changing-a-dataset.md),
[expiry-rule](design/expiry-rule.md), [link-log-expiry](design/link-log-expiry.md)

## Control plane

[control-plane](design/control-plane.md), [fenced-answers](design/fenced-answers.md), [storage-commit-records](design/storage-commit-records.md),
[catalog-rollback](design/catalog-rollback.md), [rollback-evidence](design/rollback-evidence.md), [etcd-integrity](design/etcd-integrity.md),
[key-seals](design/key-seals.md), [cluster-identity](design/cluster-identity.md), [rpc-transport](design/rpc-transport.md), [roles](design/roles.md),
[feature-version](design/feature-version.md), [rolling-upgrades](design/rolling-upgrades.md), [systemd](design/systemd.md),
[outside-assumptions](design/outside-assumptions.md)

## Scheduling and faults

[scheduler](design/scheduler.md), [scan-scheduling](design/scan-scheduling.md), [batch-order](design/batch-order.md),
[failure-recovery](design/failure-recovery.md), [partial-recovery](design/partial-recovery.md),
[scans-during-recoveries](design/scans-during-recoveries.md), [detection-under-churn](design/detection-under-churn.md),
[slow-links](design/slow-links.md), [fault-costs](design/fault-costs.md), [retry-charges](design/retry-charges.md),
[retry-upper-bound](design/retry-upper-bound.md), [limiting-resource](design/limiting-resource.md), [time-estimate](design/time-estimate.md)

## Shuffle and sort

[shuffle-design](design/shuffle-design.md), [shuffle-pull-or-push](design/shuffle-pull-or-push.md),
[shuffle-write-once](design/shuffle-write-once.md), [sort-design](design/sort-design.md), [sort-ranges](design/sort-ranges.md),
[part-size-by-region](design/part-size-by-region.md), [sort-sharing-and-windows](design/sort-sharing-and-windows.md),
[ordered-key-windows](design/ordered-key-windows.md), [windows-on-full-machines](design/windows-on-full-machines.md),
[sort-limit](design/sort-limit.md), [sort-tuning](design/sort-tuning.md), [sort-avx2](design/sort-avx2.md), [slice-kernels](design/slice-kernels.md),
[sort-page-pool](design/sort-page-pool.md), [sort-kernel-time](design/sort-kernel-time.md), [sort-output-timeline](design/sort-output-timeline.md),
[sort-thread-choice](design/sort-thread-choice.md)

## Other jobs

[statistics-algorithms](design/statistics-algorithms.md), [statistics-scan](design/statistics-scan.md),
[statistics-one-pass](design/statistics-one-pass.md), [statistics-other-workloads](design/statistics-other-workloads.md),
[sketch-key-runs](design/sketch-key-runs.md), [percentiles](design/percentiles.md), [grouped-jobs](design/grouped-jobs.md),
[signed-sums](design/signed-sums.md), [stored-tables](design/stored-tables.md), [components](design/components.md),
[components-membership](design/components-membership.md), [shared-sketch-tables](design/shared-sketch-tables.md)

## Incremental jobs

[summaries](design/summaries.md), [summaries-of-sketches](design/summaries-of-sketches.md), [summary-costs](design/summary-costs.md),
[incremental-percentiles](design/incremental-percentiles.md), [incremental-sort](design/incremental-sort.md)

## Export

[export-publication](design/export-publication.md), [export-replacement](design/export-replacement.md),
[export-pattern-readers](design/export-pattern-readers.md), [repair-during-a-batch](design/repair-during-a-batch.md),
[export-encoders](design/export-encoders.md), [parquet-export](design/parquet-export.md), [parquet-dictionaries](design/parquet-dictionaries.md),
[object-storage](design/object-storage.md), [rows-on-stdout](design/rows-on-stdout.md), [part-fragments](design/part-fragments.md)

## Latency

[query-latency](design/query-latency.md), [query-shares](design/query-shares.md), [ingest-latency](design/ingest-latency.md),
[small-operations](design/small-operations.md), [cli-start-up](design/cli-start-up.md), [command-timings](design/command-timings.md)

## Benchmarks and scale

[baseline](design/baseline.md), [peer-tuning](design/peer-tuning.md), [cold-benchmark](design/cold-benchmark.md),
[cold-benchmark-0.4](design/cold-benchmark-0.4.md), [paced-benchmark](design/paced-benchmark.md), [simulated-night](design/simulated-night.md),
[corrected-night](design/corrected-night.md), [thousand-workers](design/thousand-workers.md),
[four-thousand-workers](design/four-thousand-workers.md), [real-machines](design/real-machines.md), [nights](design/nights.md),
[batch-profile](design/batch-profile.md)

## Tests and checks

[fault-harness](design/fault-harness.md), [independent-check](design/independent-check.md),
[independent-check-redesign](design/independent-check-redesign.md),
[independent-check-of-windows-and-recovery](design/independent-check-of-windows-and-recovery.md),
[independent-check-of-repeats-and-roles](design/independent-check-of-repeats-and-roles.md),
[review-of-changed-tests](design/review-of-changed-tests.md), [second-review](design/second-review.md), [sanitizer-runs](design/sanitizer-runs.md),
[sanitizer-coverage](design/sanitizer-coverage.md), [ci-time](design/ci-time.md), [independent-check-0.4](design/independent-check-0.4.md)
