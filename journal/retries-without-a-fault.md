# Retries without a fault

K42, recorded by a developer (a model) and reproduced by the scheduling and jobs testers (models). Partly fixed.

**Symptom.** Hundreds of workers on one loaded host retry tasks, and some attempts fail with "the response cannot be resumed".

**Causes and fixes.**

- An output that left memory during a response failed its readers, which started again. They now continue from the file.
- A backup of a round task is charged. A full shuffle whose retry budget is low now starts one only for a stopped task, and waits 10 s for a silent
  worker's work.

**Open.** A worker that the host starves of CPU looks like a straggler or a paused machine, so its work is still repeated and
`retry_count` can be positive. The leader cannot tell the two apart.

**Test.** `OutputStoreTest.OutputStaysInMemoryOnlyWhileThatIsIdle`, whose reader can no longer discard chunks.
The open part shows only on a loaded host: `retry_charges: many_workers_retry_nothing_without_a_fault` may fail.
