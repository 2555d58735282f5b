# A follower set good files aside beside a transfer that resumed

**Found by** the clients tester (a model).

**Symptom.** Two gzip transfers stalled, and one ended while the follower searched for the bad file. Every other file was reported with its error, and was not stored until a restart.

**Cause.** The file was now valid alone, so it seemed to conflict with the other truncated file, and that one with all files.

**Fix.** A search counts only if no file has changed during it. Only files that are valid alone can conflict.

**Cost.** One more read of each conflicting file.

**Test.** `ingest_follow_faults: a_transfer_that_ends_during_the_search_for_bad_files_sets_no_other_file_aside`
