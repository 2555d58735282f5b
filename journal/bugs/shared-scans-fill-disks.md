# Scans that many rounds shared filled the disks

**Found by** `test_ingest_and_the_nightly_batch_work_through_a_rack_outage_on_disks_that_are_75_percent_full`, before any release.

**Cause.** Once the statistics' rounds shared their scans, the output of over 30 rounds stayed on disk until the last one. The
disks filled, and the remaining rounds aborted in turn.

**Fix.** Rounds share scans only while their expected output is at most a sixteenth of the free space.
