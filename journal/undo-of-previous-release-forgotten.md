# An undo by 0.4.0 is forgotten with its ingest (OPS9)

**Found by** the operations tester (a model).

**Symptom.** 0.4.0 stores a file and undoes that. After the upgrade, and once the ingest is forgotten, `--skip-stored` omits the grown file's first rows.

**Cause.** Only the undo itself wrote `make_undo_key`, and 0.4.0 does not.

**Fix.** A leader that starts below feature version 7 reads each dataset's index in the background, and writes the missing keys.

**Cost.** One read of the index per leader until `cluster finalize`. An undo that was forgotten before that read stays forgotten.

**Test.** `test_the_files_of_the_previous_release_grow[forgotten]` in `tests/test_upgrade_registry.py`.
