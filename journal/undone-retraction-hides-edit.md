# An edited file is stored again after the undo of both its duplicate and its retraction

**Found by** the tester of the last fixes (a model).

**Symptom.** Store a file twice, undo the second ingest, retract the file, undo the retraction, and edit a middle row. The file is stored again. 0.4.0 does the same.

**Open.** No fix was tried, and no test is written yet.
