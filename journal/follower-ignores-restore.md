# A running follower does not catch up after a restore or a drop (OR6, LD3)

**Found by** an operations tester and a tester of recorded leads (models).

**Symptom.** The files that the cluster had given up stayed missing until the follower restarted.

**Cause.** A file counted as stored until it changed.

**Fix.** After each commit the follower writes a random marker into the registry, and confirms the files. It compares
all files again once the marker differs. The change index alone cannot show a restore, since it grows again.

**Cost.** One more write and lookup per commit, one lookup per listing, and one entry per follower process.

**Test.** `test_a_follower_starts_before_its_cluster_and_outlasts_a_restore` in `tests/test_ingest_follow_faults.py`.
