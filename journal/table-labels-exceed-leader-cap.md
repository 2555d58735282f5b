# The labels of stored tables take a leader beyond its memory cap

**Found by** the nightly tester (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, three heavy hitters jobs on tables of 600,000 labels leave the leader with 117 MiB of anonymous
memory. With release 0.4.0 it has 4 MiB. The results are not affected.

**Cause.** Since [tables are verified by piece](damaged-cached-table.md), they are in a shared anonymous mapping, which neither `RLIMIT_DATA` nor
`check_free_memory` counts. A worker's tasks reserve it, but the leader does not, and keeps up to 512 MiB. Each label of a result loads a piece of 32 KiB.

**Fix.** A capped leader holds a table's pieces only while it uses them. It then reads four pieces for each label of a result.

**Test.** `test_the_labels_of_a_stored_table_stay_within_the_leaders_cap` in `tests/test_stored_tables.py`.
