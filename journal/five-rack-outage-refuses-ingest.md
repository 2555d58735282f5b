# A long outage of one of five racks refuses an ingest that 0.4.0 stores

**Found by** the expiry tester (a model).

**How it shows.** The disks are 75% full. After 12 grace periods, substitutes fill the other racks to about 93%, and single disks to 95%. An ingest of 5%
of those disks fails with `resource_exhausted`. 0.4.0 stays at 90% and stores it. `docs/guarantees.md` promises ingest through such an outage.

**Cause.** This is the stated cost of [the fix for four racks](long-rack-outage-stops-ingest.md): with five, all substitutes fit below 95%.

**Smallest fix.** Keep the headroom of 10% while a whole rack is down, or state in the guarantee how much space remains.

**Test.** `test_ingest_works_through_an_outage_of_one_of_five_racks` in `tests/test_open_expiry_finds.py`.

**Open.**
