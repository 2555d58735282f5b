# Five fixes had no regression test

K27, from the review of the recorded bugs (a model). A model that wrote none of the fixes added these tests, and ran each with its fix reverted.

| Fix | Test | Without the fix |
| --- | --- | --- |
| `a2545fc`: heap overflow in an eviction | `OutputStoreTest.OutputsBecomeResidentDuringAnEviction` | `free()` aborted in 3 of 3 runs. |
| `b895ea7`: adoption of a replaced source | `RecoveryPlacementTest.ReplacedSourceIsNotAdoptedAfterItsReplacementIsLost` | Failed |
| `e30f2cb`: the size of a grouped part's sorter | `GroupingPlannerTest.SorterFitsOnePartPerTaskSlot` | Failed |

**Still without a test.**

- `379e31e`, the writers' memory when a range exceeds the plan. A trial failpoint planned ranges 8 times too small. All 36 sorts, with
  three memory caps, also succeeded without the fix, so the failpoint and its test were dropped.
- The `execv` race. Another thread must call `clone` while the kernel executes `execve`, and no failpoint can hold that moment.
  [The harness's journal](../design/fault-harness.md) has the experiment.
