# A merge that loses a rack fills the other disks

**Found by** one run of `test_ingest_works_through_a_long_outage_of_one_of_four_racks` under load.

**Symptom.** With disks 75% full and one of four racks down, one disk had 1.1% free and an ingest failed. The leader had logged no deferred copy.

**Cause.** Only a rewrite may go below the reserve of 2%, and that test reaches the 256 groups that start a background merge at about 70%. If a worker fails
during a merge of groups, each merged group lacks a copy. Its commit waits for that copy, so the copy asked no ledger and could use the reserve. That repeats
the whole repair, without its headroom. The original run's logs are gone; a merge that is paused at `group.before_assembly` while the rack is killed filled the disks to 97%.

**Fix.** [Each step of a rewrite books its copies](rewrites-book-no-space.md), and books again when a copy's target changes. A merge whose new copy does not fit is left out.

**Tests.** `test_rewrite_space.py`: `a_merge_that_loses_a_rack_leaves_the_headroom`. The four-rack test is an ordinary one again.
