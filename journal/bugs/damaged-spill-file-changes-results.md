# A damaged spill file changed exact results (PC1)

**Found by** core tester (a model). With one bit of a spill file inverted, 7 of 10 `components` and `totals` jobs succeeded with
another result.

**Cause.** Spill files had no checksum. The tests that damage files missed them, because they have no name.

**Fix.** All five users of spill files go through `SpillFile`, whose blocks of 4 KiB end with a checksum of their payload and
index. A wrong checksum fails the attempt, and the task runs elsewhere.

**Also checked.** The ingest client's temporary copies of input in `TMPDIR` have no checksum, like most input files themselves.

**Cost.** Spilled bytes are copied and hashed once in each direction, and take 0.2% more space.

**Test.** `tests/test_spill_damage.py`, and the seeded `SpillFileTest`.

**Recomputed parts.** See [recomputed-part-unverified.md](recomputed-part-unverified.md).
