# Over 1,024 restarts hid a rollback (PC7)

**Found by** core tester (a model). A leader that refused a rolled-back catalog served it after 1,029 restarts, and quarantined an
acknowledged ingest.

**Cause.** Each start adds a term, the catalog keeps 1,024, and any position before the oldest counted as an ancestor.

**Fix.** Such a position counts only if its sequence is at most that of the oldest term. A diverged leader adds no sequence
numbers.

**Cost.** None.

**Test.** `RolledBackHistoryDisagreesAfterItsOldTermsAreForgotten`. It is a unit test, because the restarts take four minutes.
