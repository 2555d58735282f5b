# Inputs that equal an ordinary file (N16, parts of N18 and N30)

**Found by** a review of the recorded limits (a model). Each is stored with exit status 0 under the wrong one of two meanings.

**Attempt.** Commit 2db31f41 refused all but the last row of the table, which made their four expected failures pass. It also refused the ordinary files in the
last column, and failed 16 tests of documented input, so it was reverted.

| Bytes | Meaning that is misread | Ordinary meaning of the same bytes | Also refused by the attempt |
| --- | --- | --- | --- |
| `web,paris,dell\nmail,lyon,cisco\n` | Two records | A header, whose words a reader cannot know in every language | `vendor,platform,os` or `Standort,Hersteller,Typ` above text |
| `DC1,core,2026\nr1,r2,5\n` | A title above a link | A link from `DC1` to `core` of weight 2026 | `r1,r2,5\nr3,r4,6\n` |
| Two rows of nfdump's default CSV with one connection and start time, no duration and different counters | A Cisco ASA's update and total | One flow as two routers sample it. That CSV has neither the exporter nor the event. | Two sFlow samples at the rates 1,000 and 2,000 |
| `n\n1500\n25` | A cut within 2500 | The value 25. RFC 4180 makes the last line ending optional. | `n\n1\n2` |
| `n\n1500\n` | A cut after one row | A file of one row | Only a refusal of all delimited text could cover it. |

**No fix is possible.** In each row the bytes, the file's name and the options are equal under both meanings, which need different records.

**Test.** They are expected failures in `tests/test_open_readers.py`.
