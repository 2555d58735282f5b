# The background merge of groups fills several disks (SG3)

**Found by** the storage tester (a model).

**Symptom.** With four disks per worker that were 70% full, a merge took the free space down to 2.5% for a minute at a time, and ingests failed.

**Cause.** A merged group is on one disk, so its other members are copied. All merges of a plan committed together, and the space check covered only merges of segments.

**Fix.** [Each merge books its copies](rewrites-book-no-space.md). Those that do not fit in half of the space beyond the headroom are left out, the others commit, and a
later pass continues. So is a merge for which no single disk has the space. This replaces the separate check of segment merges.

**Cost.** On full disks, merging takes several commits. Beyond 90% there is no background merge across disks, so the catalog has more groups.

**Test.** `test_rewrite_space.py`: `merges_across_disks_leave_the_headroom`.
