# A Delta Lake table that was created again could not replace its batch

- **Found by:** a registry tester (a model).
- **Symptom:** `--replace` refused a table that was written anew in its directory with fewer files.
- **Cause:** the batch identified its tables only by `metaData.id`, which was new.
- **Fix:** it also keeps a hash of each table's directory, and either may match.
- **Test:** `test_a_table_that_was_created_again_replaces_its_batch`.
