# A late completion mixed two exports in a bucket (CN3)

**Found by** the clients tester (a model). A client paused for over 20 s resumed while its successor aborted its uploads. The successor
exited with status 0, and a pattern then selected parts of both exports, without a marker.

**Cause.** The parts to delete came from a listing that preceded the aborts.

**Fix.** The aborts come first, after which no completion can start. The parts to delete come from the following listing, and from the one
after the export's own completions.

**Cost.** One more listing, of the staging areas only.

**Test.** `test_a_late_completion_adds_no_part_to_a_later_export` in `tests/test_bucket_requests.py`.
