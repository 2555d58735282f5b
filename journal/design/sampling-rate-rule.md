# One rule for sampling rates

**Problem.** The rate belonged to the collector's signature. pmacct's output without a time and an exporter matched none, so 200,100
bytes were stored as 2,001. The same held for any unknown collector, and for the `flow` columns beside a rate. Conversely, output that
had lost its marker matched a signature and was multiplied again (../bugs/sampling-rate-applied-twice.md).

| Option | Result |
| --- | --- |
| Loosen pmacct's signature | Not built. It fixes one tool, and a file that used to get an inferred schema would need `--set start_time`. |
| Multiply wherever there is a rate | Not built. It doubles every output that has `--keep sampling_rate`. |
| Store the rate as 1 after multiplying | Not built. It closes every round trip, but the stored rate is then wrong, and a retraction no longer matches a record of 0.3.1. |
| Refuse unless the writer is known | Chosen. Both mappers call `select_sampling_rule`. |

A collector's rows can be output if they have a `sign`. Without one, they can be if the schema stores all their flow fields and the time
has an offset. A real collector's file has further fields, or a time as a number or without an offset, so it still needs no option.

**Still undecidable.** Output without its marker and its `sign` is multiplied again if it goes into another schema, or if its times were
also rewritten without an offset. It then has the same content as an Akvorado table, which must need no option. A rate under an unlisted name is
only reported as a field that was not stored.

`--apply-sampling-rate` at first did nothing if the rate or the counters had unlisted names. That is now an error for the ingest, and not for each file,
so that a directory may mix sampled and unsampled files.

**Cost.** A collector's file with a `sign` field needs `--apply-sampling-rate`. An unrelated table with `sample_rate` and `size_bytes` needs
`--no-sampling-rate`.

**Speed** of this and the other checks of collectors' rows. CPU times on a loaded host varied by 20% in both directions, so these are
instruction counts of `ingest --dry-run` on 100,000 lines (3,000 documents for Azure), in millions:

| Input | 0.3.1 | Now |
| --- | --- | --- |
| Zeek TSV / JSON | 631 / 1,026 | 632 / 1,037 |
| nfdump CSV / JSON | 486 / 1,363 | 487 / 1,366 |
| goflow2 / pmacct | 911 / 618 | 912 / 619 |
| `flow` CSV / Azure | 431 / 260 | 436 / 263 |

**Tests.** `sampling_rate` in `tests/test_ingest_collectors.py`, and `tests/test_output_round_trip.py`.
