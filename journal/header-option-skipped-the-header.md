# `--header` skipped the header (LD4)

**Found by** the tester of earlier leads (a model). `Device name, Site name, Rack number` above `gateway,local,default` was skipped as a
title despite `--header`, and the first record named the columns.

**Cause.** `find_first_row` skipped prose above a row of common names, and looked only at `--no-header`.

**Fix.** With `--header`, a row that reaches the last field is never skipped for its form. The row below it is text above numbers, so the
file is refused, with the `--skip-lines` of each reading. The search for a header of known names had the same fault: it went 30 rows
past the line that `--skip-lines` selected, and now stops there.

**Cost.** With `--header`, a title with a value for every field needs `--skip-lines`. Without any option, it is still a title.

**Tests.** `header_option` and `skip_lines` in `tests/test_ingest_readings.py`.
