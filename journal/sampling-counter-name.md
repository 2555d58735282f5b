# A counter with an unlisted name was not scaled (IN12)

**Found by** input tester (a model). `bytes_sent` was multiplied, `bytes_recv` was not, and `mtu_bytes` was.

**Cause.** A name was a counter or not, by ten suffixes and any prefix. No name was unknown.

**Fix.** A counter's whole name must be in a vocabulary, and a second vocabulary lists what counts no traffic. Any other numeric column
fails a row that is multiplied, until `--scale-column` or `--no-scale-column` names it.

**Limit.** Without an option, an unknown writer's table in which no name mentions packets or bytes is stored as written:
`host,volume,sample_rate` cannot be told from `track,volume,sample_rate`.

**Cost.** Names such as `app_bytes`, which were multiplied, need the option.

**Test.** In `tests/test_ingest_sampling.py`: `column_names`, `unknown_role`, `are_validated`.
