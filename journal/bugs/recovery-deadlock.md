# A recovery deadlocked behind unfinished parts (K40)

**Found by** a developer (a model), in work that did not land.

**Symptom.** After a worker was killed late in the nightly batch (100M flows, 16 workers of 110 MiB), the repeated scan never started in
3 of 16 runs of that work. The release has the same admission code.

**Cause.** A part that reuses a pooled memory file reserves that memory before its task reads any input. The admission queue counted those
bytes as part memory, which it expects to free by spilling, and no longer as memory of the blocked reader. But only finished parts can be
spilled. So the scan seemed to fit beside the readers that waited for it, and none was cancelled.

**Fix.** A blocked reader's memory includes all that its parts have reserved, and the recovery's own parts count too. A recovery has
finished parts spilled after 1 s.

**Cost.** That size is an upper bound, so one reader may be cancelled needlessly.

**Test.** `AdmissionQueueTest.RecoveryStartsWhateverMemoryABlockedReaderAndItsPartsHold`.

**Also checked.** The "sample cap" of that work reduced a sample that the same work had enlarged to 2 GiB. The release's is at most 512 MiB.
