# `--skip-stored` omits a grown file's first rows if it was stored, retracted and stored again, and that last ingest was undone

**Found by** the tester of the last fixes (a model).

**Symptom.** Store [1, 2, 3], retract it, store it with a new batch ID, and undo that. Once the file is [1, 2, 3, 4], `--skip-stored` leaves only [4], with status 0.
0.4.0 does the same.

**Open.** No fix was tried, and no test is written yet.
