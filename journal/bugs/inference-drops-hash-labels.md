# Inference made comments of records that start with # (VC4)

**Found by** a tester of the client fixes (a model). Of `# 101,1`, `# 102,2` and `7,3`, one record was stored.

**Cause.** The sample omitted the `#` lines, so the column became numeric, so they could not be records.

**Fix.** Without a schema, they are an error if they are at least half of the first rows, which is the share that makes a column
a string. A headerless label and count are no longer read as an edge list,
in which every `#` line is a comment.

**Cost.** Fewer such lines are still counted as comments, as a disabled row should be.

**Test.** In `tests/test_ingest_misreads.py`, `labels_above_a_number` and `inferred_label_like_a_comment` failed without the fix.
