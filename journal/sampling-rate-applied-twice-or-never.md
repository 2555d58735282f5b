# A sampling rate is applied twice, or never (N17)

**Found by** a review of the recorded limits (a model). An export that pandas converted to goflow2's notation was multiplied again. A rate named
`sampling_ratio` was not applied.

**Cause.** Only `sign` and the notation of the time marked an export. A rate is recognized by its name.

**Fix.** An export's counters are multiples of its rate, so one counter that is not proves that the file is a collector's. A file without such a
counter is refused if it has only the schema's fields, or if the rates of its rows with packet counts multiply to a million. The names with `ratio`, `factor` and `multiplier` are rates.

**No fix is possible** for these identical inputs:

| Bytes | Ordinary meaning | Other meaning |
| --- | --- | --- |
| goflow2's time and addresses, and `"bytes": 1500, "sampling_rate": 100`, into `flow` | One sampled packet of a full MTU | An exported row of 15 bytes, without its packets |
| The same with `"bytes": 15, "one_in": 100` | Any further field of the site's configuration | The rate |

**Failed attempt.** Without that product, a follower rejected 92 of 200 files of one flow at the rate 2, as a tester of the readers (a model) found.
An export of so few rows equals such a file.

**Cost.** A file with only the schema's fields can have only multiples by chance, and then needs `--apply-sampling-rate`.

**Tests.** The last three of `tests/test_ingest_sampling.py`. The two rows above are expected failures in `tests/test_open_readers.py`.
