# One rule for the lines above a header

**Problem.** `Server,Rack` above four text fields was skipped as a title, and `#fqdn` above `router` as a comment. Both times the
first record became the header, with exit status 0. [Five](../bugs/short-header-taken-for-title.md) [earlier](../bugs/short-header-above-blank-line.md)
[fixes](../bugs/title-taken-for-short-header.md) [had](../bugs/record-below-commented-header.md) [each](../bugs/title-above-links-refused.md) added a
condition on capitals, adjacency or vocabulary. No condition can work: `#hosts`, `host`, `r1` has the same form and the other meaning.
The refusals were narrow because their only remedy was to edit the file.

**Decision.** `--skip-lines N` selects either reading, so a refusal is cheap. `preamble.cpp` grades the first complete row once
(`RowKind`), and asks of each line above it whether it can be the header or a record. docs/reference/input.md has the table.

| Option | Result |
| --- | --- |
| Refuse every line above a row that can be a record | Rejected without a trial: it refuses `Device inventory` above any table of text. |
| Treat every line of one value as a title | Rejected without a trial: `host` above four fields, which 0.3.1 refuses, would cost a record. |
| Refuse every `#` line of up to two words per field | Built first. It also refuses `# nightly export` above `port`, `80`. Above a row that cannot be a record, only single words now count. |
| Refuse a line of several values above a row that can be a record, and a `#` line of names above any unknown header | Chosen. The tests for years, mostly common names, distinct names and value traits are deleted, as is the note. |

**Also fixed.** A record above a known header was skipped if its capitals or digits differed from the last sampled row's, or if it
had an empty field. `customer,site,2024` was stored as a link. The first fix of that asked only for a digit in a device's name, and
the seeded test then found `asset,2024,vendor`; the first two fields must also have the types of the rows below.

Comparing 0.3.1 on 15 titles above 13 tables showed that a title above one column became the header. That is refused if the
next line is a common name.

**Cost.** These now need `--skip-lines`: `Link inventory, March` above an unknown header and only text; `#hosts` or `# my hosts`
above `host`; a comment above one text column with an uncommon name; one word directly above `fqdn,2024,2025`. The 58 sample and
regression inputs give the same records or refusals as with 0.3.1.

**Second check.** 22 titles above 18 tables, with and without a blank line and a spreadsheet's padding, gave 1,584 files. A title with
commas above a narrow table was taken for the header, and the error named a bad value instead of `--skip-lines`. A title above one column,
and a first record such as `sw1.example.org`, became the header with exit status 0.

| Option | Result |
| --- | --- |
| The text row directly above the first typed record is always the header | Rejected without a trial: `host,vlan` above `router,trunk` would lose a record. It now only selects the `--skip-lines` of the error. |
| Refuse every table of only text without a common name | Rejected without a trial: it refuses ordinary tables in any other language. It applies to one column, where nothing else tells a header from a record. |
| Use the test for prose of `check_titles` for every line above a header | Chosen. `Link inventory, March` needs no option again. |

**Still a convention.** Without a schema or `--no-header`, a first row of three or more plain words, such as `web,paris,dell`, is the header. One
uncommon word above it is a title.

**Test.** `tests/test_ingest_headers.py`.
