# Decommissioning several workers failed a running ingest

**Found by** operations tester (a model): removing three of six workers made an ingest exit with status 1.

**Cause.** A drain ignored segments that were uploaded but not committed, so both copies of one could leave. The client also kept
writing to the placements that it got before the drain.

**Fix.** A drain stages the worker's segments of open uploads, which copies them, and waits for the copies. The client discards its
placements when a lease renewal shows another worker count. While an ingest runs, a drain lasts at least 6 s, for that and for
the workers' reports. Waiting only if segments had been reported missed the newest ones.

**Late renewals.** A client that renewed no lease in those 6 s kept its placements, and wrote both copies between the end of the drain and
the workers' removal. Placements now expire 3 s after the last request that confirmed them, which costs such a client one more request.
`test_drain_during_ingest.py`: `an_ingest_with_a_late_renewal_survives_a_decommission`.

**Paused after the choice.** A client that was paused between choosing a placement and writing to it still wrote both copies to drained workers, and its
commit failed. If its offers expired during a write, it now asks for a new one, and writes the segment once more unless that names all its holders. In a large
cluster, a pause of 3 s thus repeats the writes in flight. The same test's case `chunk` failed without this.

**Test.** `test_decommission.py`: `a_running_ingest_survives_the_removal_of_its_holders`. A finished drain now has made the copies,
so `an_ingest_waits_for_the_copies_that_a_drain_has_started` checks that a draining worker's copy does not count for a commit.
