# A repair aborted after a skipped sample round (YC4)

**Found by** core tester (a model). All 16 sorts of one sample round missed their deadline. The repair of a later, successful sort
aborted, and advised `batch rerun`.

**Cause.** The original plan skipped those sorts' routing stages, and the repair defines them. Stage IDs and so the parts' hashes
differ.

**Fix.** A job's record lists the rounds that its plan skipped, and a repair skips them too. Finishing such a round in the original
plan was rejected on paper: if it failed or stalled, the other sorts would wait for it.

**Cost.** 4 bytes per skipped round in the job's record.

**Test.** `test_a_sort_is_repaired_after_an_earlier_sample_round_was_cancelled`.
