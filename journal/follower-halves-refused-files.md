# The follower hides a conflict by halving its files (CN6, IN8, IN1)

**Found by** a clients tester and an input tester (models).

**Symptom.** An unfinished copy was stored and its original refused. Suricata's `flow` and `netflow` files were both
stored.

**Cause.** After any input error, each half of the files was committed alone.

**Fix.** The follower sets aside the file that the error names. If that file is valid alone, it sets aside all files
that conflict with it. It halves only after a refusal by the leader. Files of different commits are still not compared
for repeated traffic, with `--skip-stored` too.

**Cost.** An error makes the follower read files again to find its cause.

**Test.** `test_an_incomplete_copy_does_not_displace_its_original` in `tests/test_ingest_follow_faults.py`.
`test_files_that_repeat_traffic_are_all_set_aside` is beside it.
