# A leader change ended a drain's wait for running ingests

**Found by** a tester of the fixes (a model), by reading.

**Cause.** The drain's start time and the uploads that have a client were only in the leader's memory. An ingest could so still write
to workers whose drain had finished, and fail.

**Fix.** A leader waits the 6 s again when it is first asked about a drain that it did not start.

**Cost.** Such a drain takes 6 s longer, even without an ingest.

**Test.** `test_drain_during_ingest.py`: `a_leader_change_does_not_shorten_a_drain` failed without the fix.
