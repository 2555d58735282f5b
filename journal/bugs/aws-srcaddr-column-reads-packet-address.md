# A column `srcaddr` stores AWS's `pkt-srcaddr` (YL1)

**Found by** tester of the clients and connectors (a model). With the columns `srcaddr` and `pkt_srcaddr`, both stored
`pkt-srcaddr`.

**Cause.** Names match without punctuation, so `srcaddr` was taken for `flow`'s `src_addr`, which prefers the packet's address.

**Fix.** A column that is spelled as one of the collector's alternatives reads only that field. If a schema has both spellings,
`flow`'s own gets the conversion.

**Cost.** Such a schema gives other records than in 0.3.0.

**Test.** In `tests/test_ingest_mapping.py`: `name_of_an_aws_field`.
