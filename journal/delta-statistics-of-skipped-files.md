# The statistics of skipped Delta Lake files are not kept (open)

- **Found by:** a registry tester (a model).
- **Symptom:** after a file that 0.4.0 stored, or one of a moved table, was deleted in the oldest commit and vacuumed, appends were refused.
- **Cause:** only the ingest that stored a file wrote its column ranges.
- **Failed attempt:** `--skip-stored` also wrote the missing ranges of the files that it skips. The range of a dropped column then exempted
  reloaded rows, which were stored twice (FI4, found by another registry tester, a model). That is worse, so it was undone.
- **Tests:** the expected failure in `test_open_table_finds.py`. `test_reloaded_rows_of_a_moved_table_are_stored_once` fails with the attempt.
