# The dashes below a header became a link

**Found by** the clients tester (a model). A link table from PowerShell's `Format-Table` or from `sqlcmd` gained a link between two devices
of dashes, and so a component. Any table of strings gained a record.

**Cause.** Only `-` and `--` were known, as absent devices.

**Fix.** Directly below a header, also a repeated one, an unquoted row in which each value has only dashes, at least as many as its name has characters, is skipped and counted as `underline`.

The first fix skipped such a row anywhere in the file, where it can be a record. The second missed it below a repeated header with other column widths, since it compared the header's bytes (found by the clients tester).
The third missed `==` below a short name, and a repeated header at a chunk's end if a partition column had the longest name (found by a further tester, a model).
Equals signs and the rule of a Markdown table now count too. A Markdown table without outer bars does so only with as many dashes as each name has characters.

**Test.** `underline` in `tests/test_ingest_readings.py`. The open cases, among them `==` beside a wider column, are in `tests/test_open_readers.py`.
