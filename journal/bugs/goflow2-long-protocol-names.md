# Five of goflow2's protocol names are refused (YL10)

**Found by** tester of the clients and connectors (a model). One flow of protocol 61, 63, 68, 99 or 114 failed the ingest.

**Cause.** These have no IANA keyword, and the table lacked goflow2's names, such as `any-local-network`.

**Fix.** They were added, after a comparison with a public copy of goflow2's `producer/proto/render.go`. goflow2 itself was not
run.

**Cost.** None.

**Test.** In `tests/test_ingest_mapping.py`: `protocols_without_a_keyword`.
