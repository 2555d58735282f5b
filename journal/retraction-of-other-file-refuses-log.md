# The retraction of another file stopped a log that shares a row with it (FI1 to FI3)

**Found by** two registry testers (models).

**Symptom.** A grown log was refused as partly retracted after the retraction of another file, or of its own earlier version, that had a sampled record of it.

**Cause.** A retraction's sample attributed it to every file with such a record.

**Failed attempt.** Exempting each retraction that equals a stored file [lost rows](a-retraction-that-equals-a-removed-file.md), since the content key outlives an undo.

**Fix.** A retraction's sample has [the first record of each file that it cancels](large-retraction-is-missed.md), which leads to that file's history. The retraction is exempt if that
history accounts for it, and has at least as many live ingests as retractions.

**Cost.** Up to a few hundred lookups per retraction, only for a log that would otherwise be refused.

**Tests.** `tests/test_ingest_other_retractions.py`.
