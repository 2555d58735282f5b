# A Zeek JSON log without `ts` failed its directory

**Found by** a tester (a model). `loaded_scripts` has no such key, so it was not skipped like the other logs.

**Cause.** A Zeek log was recognized by `_path` and `ts`.

**Fix.** `_path` and `_write_ts` identify one too. `_path` alone does not, since another program's file would then be skipped.

**Cost.** A log with neither time is still an error.

**Test.** `test_a_zeek_log_without_times_is_skipped`.
