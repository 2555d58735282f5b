# An LLDP table was attributed to the previous switch

QL12, found by the clients tester (a model).

**Symptom.** The neighbors after `r2# sh lldp nei` became links of `r1`.

**Cause.** Only `# show lldp` changed the device, which outlived its table.

**Fix.** Any prompt with `lldp` names the device, and a table without its own prompt is an error.

**Cost.** None.

**Test.** `test_ingest_dialects.py`: `abbreviated_lldp_command`, `lldp_table_without_prompt`.
