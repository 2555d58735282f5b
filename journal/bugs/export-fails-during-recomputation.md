# An export fails while its part is recomputed

H6 = RV10. Found by the history tester and the code reviewer (models).

**Symptom.** One exporter error followed by 60 s without a ready part failed the job, whatever its stall timeout.

**Cause.** Only a staged part reset the timer.

**Fix.** The timer is reset while the leader lists no part. It expires only by a further failure, so waiting behind other
jobs does not count either.

**Cost.** None.

**Test.** `test_export_directory.py`: `an_exporter_error_does_not_limit_the_time_of_a_recomputation`.
