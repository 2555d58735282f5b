# A flow above 49.7 days had no way to be stored

`duration_ms` is a `u32`. The limit also applied to a `u64` column, and the error named no remedy.

| Option | Why not |
| --- | --- |
| Clamp by default, with a note | The duration and the end time are wrong with exit status 0, and a wrong unit is no longer noticed. |
| Split the flow into several records | It changes the flow count, and invents a distribution of the bytes. |
| Skip the row | It loses what is probably a large flow. |
| Make the column `u64` in `flow` | Existing datasets keep `u32`, and would no longer match `--schema flow`. |

**Chosen.** The limit is that of the column's type. The error names `--clamp-duration`, which keeps the counters, and a `u64` column, which
keeps everything. Both also work for a plain table of `flow` columns.

**Test.** `maximum_duration` in `tests/test_ingest_collectors.py`.
