# A file below an unsearchable directory counts as a pipe (open)

**Found by** the tester of the input fixes (a model). With a relative name, a Delta Lake table's removed file was stored.

**Cause.** The file has no canonical path, so neither the table's log nor the registry's versions are consulted.

**No fix was tried.** A refusal would stop ordinary files after `sudo -u`. The table and the registry would need paths relative to the working directory.

**Test.** `test_a_removed_file_below_an_unsearchable_directory_is_refused`, an expected failure.
