# A long outage of one of four racks stops ingest

**Found by** the readers and disks tester (a model).

**How it shows.** The disks are 75% full. After 12 grace periods, by default 2 hours, substitute copies fill the other racks from 90% to 98%, and
ingests fail with `resource_exhausted`. `docs/guarantees.md` promises ingest through such an outage. 0.4.0 stays at 90% and stores them.

**Cause.** `RepairPlanner::get_copy_purpose` returns `kRequired` after a [long outage](two-copies-without-time-limit.md), which leaves only the
reserve. The wait of 24 hours covers only copies that cannot replace the lost rack, and with four racks they all can.

**Test.** `test_ingest_works_through_a_long_outage_of_one_of_four_racks` in `tests/test_open_reader_finds.py`.

**Open.**
