# A sampling key after the first 256 KiB of JSON was ignored (IN10)

**Found by** input tester (a model). Records with `SAMPLING_INTERVAL` were refused at the start of a file, but stored unscaled at its end.

**Cause.** Only the keys of the first records were selected, or else `sampling_rate`.

**Fix.** The JSON decoder passes every other key with the ending of a sampling field, to a depth of 8, to a field for that ending.
The check that `--apply-sampling-rate` changes a value counts those keys too.

**Cost.** JSON with counters has 15 more fields to clear and test per record, and its unselected objects are iterated, not skipped.

**Test.** In `tests/test_ingest_sampling.py`: `late_json_key`.
