# Two ingests across `add-column` and `drop` crashed every coordinator (SG2)

**Found by** the storage tester (a model).

**Symptom.** One ingest from a pipe began before `add-column`, and one after it. After a drop, the later one committed first. The commit
of the earlier one ended the leader, and its repeats ended both standbys.

**Cause.** The first commit created the dataset from a schema with an added column, but left `column_sequences` empty.
`may_miss_repeat` read its last element.

**Fix.** The commit that creates a dataset records a sequence for each added column of its schema, one below its own. Every ingest of
the new dataset thus counts as later than the column, and the older upload fails as it does without the drop.

**Also checked.** `make_snapshot` and the compaction's check, the other readers of `column_sequences`, accept that sequence.

**Cost.** None. The format is unchanged.

**Test.** `test_ingests_across_an_added_column_and_a_drop_end_no_leader` in `tests/test_server_bounds.py`.
