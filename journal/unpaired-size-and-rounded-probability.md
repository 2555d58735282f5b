# A lone sample size and a rounded probability were refused

**Found by** the readers and disks tester (a model).

**How it shows.** A table with `bytes` and `sampling_size` is refused. So is `sampling_rate` 1024 beside `samplingProbability` 0.001, with
`--apply-sampling-rate`. 0.4.0 stores both correctly.

**Cause.** Since [all IPFIX fields give a rate](sampling-packet-space.md), half a pair is an error, and the rates of a row must be exactly equal.

**Fix.** A size or interval without its partner does not say that anything was skipped, so it is ordinary data. It remains an error if
`--apply-sampling-rate` has no other field in the row. A probability agrees with the other fields' rate if it is that rate rounded to its
last non-zero digit, or within 0.1%. The exact rate applies.

**Cost.** None.

**Test.** `without_its_partner`, `rounded_probability` and `without_one_rate` in `tests/test_ingest_sampling.py`.
