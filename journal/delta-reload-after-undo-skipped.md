# After an undo, a second reloaded copy of a Delta file is skipped

**Found by** the tester of the last fixes (a model).

**Symptom.** Store a Delta Lake table, undo that, and store it again. The table then deletes the rows and appends them twice. The second copy is skipped.
0.4.0 has three copies.

**Open.** No fix was tried, and no test is written yet.
