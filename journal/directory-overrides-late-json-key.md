# A `NAME=VALUE` directory overrides a late JSON key (Open)

**Found by** the clients tester (a model).

**How it shows.** A JSON file is below `site=x/` or `sign=1/`, and its first record with that key follows the first 256 KiB. The ingest exits
with status 0 and no note. It stores `"site": "y"` as `x`, and a retraction as a record. The same row near the start keeps its value, as
`docs/input.md` says.

**Cause.** `Table::add_constant_field` decides by the keys of the file's head, and `fill_constant_fields` then overwrites the parsed values.

**Test.** `test_a_late_json_key_overrides_the_field_of_its_directory` in `tests/test_open_client_finds.py` is an expected failure.
