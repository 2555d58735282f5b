# The test of the moved bytes sometimes repeated less than one shuffle

**Found by** repeated runs in which random processes were paused for up to 3 s (a model).

**Symptom.** `assert 1 <= 13294791 // 14524528`, in 1 of 20 runs of the sort with failing tasks.

**Cause.** The test was wrong. Twelve failures of a shuffle of eight tasks move 0.92 shuffles by its measure, so it passed only if further tasks failed before it removed the failpoint.

**Fix.** It injects at least as many faults as before, and goes on until the kernel has counted three times the shuffle of a run without faults. Its assertions are unchanged.
In 144 cases with such pauses, at least 1.92 shuffles were repeated, and `retry_bytes` was 1.12 to 1.73 times that measure.

**The nights of `test_scale.py`** passed 52 of 52 runs, 30 of them with such pauses. By reading, a backup could finish the batch between a failpoint's removal of its file and its signal, which would leave a worker paused.
The test now waits for both signals.

**Test.** `moved_bytes: the_charged_rounds_cover_the_moved_bytes`.
