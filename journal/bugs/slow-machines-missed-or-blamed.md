# Slow machines were missed, and healthy ones blamed (K17)

**Found by** developers (models) in benchmarks; see `../design/failure-recovery.md` and `../design/cold-benchmark.md`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A worker that ran for 20 ms in every 200 was never named. | Only scans of over 1 s were measured. | Each worker measures how late its own timer expires (`ThrottleMeter`). |
| Healthy workers were called slow. | Their short, normal scans ended unmeasured, so only the slow ones added up. | A scan that ends at a normal rate clears that evidence. |
| A healthy worker's link was called slow in a partition. | Cut-off readers queued for it. | The links are probed first, and isolated readers do not count. |
| With a quarter of the workers down or decommissioned, none could be called slow (found by reading). | Those counted as avoided. | The limit applies to the workers that are up. |

**Cost.** One more thread per worker, which wakes every 0.43 s.

**Tests.** `test_throttled_worker_is_named_although_its_scans_are_too_short_to_measure`, `WorkerTableTest`, and the two tests of slow workers
in `recovery_placement_test.cpp`.

**Not verified.** The run on 250 machines was not repeated, so it may have had further causes.
