# The retraction of a log's earlier version among other rows is missed (open)

**Found by** the clients tester (a model).

**Symptom.** A log is stored as 1, 2, and grows to 1 to 4. One file retracts 1, 7 and 2. `--skip-stored` then stores the next growth without a refusal, as it does after the retraction of only some rows. The dataset lacks 1 and 2.

**Cause.** `may_be_retracted` requires as many retractions as the last version has records.

**Failed attempt** (1c608303). Requiring only as many as the first part has passed the test. It also refused a log after the documented retraction of some rows, one of which was in that part
(`test_a_log_grows_after_the_retraction_of_one_row_of_each_part`), and was reverted. An exact comparison is left to try, but only for a retraction of up to 128 rows, since the registry has a sample of larger ones.

**Test.** `test_the_retraction_of_an_earlier_version_among_other_rows_is_noticed` in `tests/test_open_spool.py`, an expected failure.
