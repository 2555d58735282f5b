# With disks under 2% free, expiry failed (ST14, partly open)

Found by the storage tester (a model). It has two causes.

**Fixed: a link log was refused at once.** Its fold is a stored sort, which could not use the reserve. The leader's own net
sorts now plan with half of the reserve and store their parts in it. Test: `test_a_link_log_expires_within_the_reserve` in
tests/test_freeing_full_disks.py.

**Open: an expiry whose rewritten segments exceed the free space fails after 60 s,** and leaves the dataset unchanged. A
rewrite stages all new segments before its one commit. Committing in steps was considered and not built: jobs would read a
half-expired dataset, and a new leader would need a stored record of the unfinished expiry. `dataset drop`, and an expiry at
a time that no segment spans, need no space. Expected failure: `test_an_expiry_rewrites_more_than_the_free_space`.
