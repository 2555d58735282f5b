# Inputs with two meanings

**Problem.** Four known issues of the readers gave a wrong answer with exit status 0, and edge lists lost fields. Each has a part that
the input reveals, which is now fixed, and a part in which the same bytes are also an ordinary file. A reader must treat equal bytes
equally, and an ordinary file needs no option. So that part is the documented format, and an option selects the other meaning.

| Bytes | Ordinary meaning, which applies | Other meaning | Option |
| --- | --- | --- | --- |
| `red,green,blue\nlow,high,low\nhigh,low,low\n` | Three channels and two readings | Three records of tags | `--no-header` |
| `Paris,Lyon,Bytes\nr1,r2,5\nr2,r3,6` | A header: the device at each site, and their traffic | A title above links | `--skip-lines 1` |
| `DC1,core,2026\nr1,r2,5\nr2,r3,6` | A link from `DC1` to `core` of weight 2026 | The title of DC1's core links of 2026 | `--skip-lines 1` |
| `{"time_received_ns": 1767571200000000000, "src_addr": "10.0.0.1", "bytes": 1500, "sampling_rate": 100}` | goflow2 with a list of fields: one sampled packet | Output of 15 bytes times 100, with its sign dropped and its time converted | `--no-sampling-rate` |
| One Zeek JSON row without `_path`, with `"duration": 600, "conn_state": "S1"` | `conn`: a connection that was open when Zeek stopped | `conn_long`, which has the same fields | Name the file `conn_long`, and pass `--skip-type conn_long` |
| `r1 r2 5\nr2 r3 6\n` | A graph file like Rocketfuel's, whose schema is the two devices | A table of three columns | `--no-header` |

**Fixed.**

- A first row was a link although its third or fourth value had another type than the rows below (`DC1 links March 2026`,
  `DC1 links 2026-01-05`), or although it was prose. The existing tests for a title above a header now apply to it.
- `--no-header` lost the third and fourth field of `web,paris,dell`, as did any CSV edge list. Only graph files keep the two-column
  schema. Storing their weights too was rejected, since it changes the schema of the Rocketfuel sample.
- `ConnectionRegistry` refuses unnamed Zeek rows whose connection has two durations in one ingest. A set in memory would break the
  client's memory bound, and tracking only long connections needs a threshold that Zeek lets a site change. So it spills 16 bytes for
  each row. It cannot compare with earlier ingests, since `flow` has no `uid`.
- Of 15 titles above 14 tables, 8 refusals did not name the `--skip-lines` that works, and 5 files were misread. Now one refusal, with two
  titles above one text column, names only the first line. Two files remain of the second and third kind above.

**Not built.** Storing the sampling rate as 1 after multiplying would make new output safe to read again. But a retraction would then
silently fail to match a record of 0.3.1, which is a wrong answer for unedited input, and the output of existing datasets would stay as it is.

**Tests.** The last tests of `tests/test_ingest_headers.py` and `tests/test_ingest_collectors.py`.
