# A zero-padded IPv4 `SamplerAddress` is hashed as an IPv6 address

**Found by** a tester (a model).

**Symptom.** A 16-byte `SamplerAddress` with 10.0.0.9 and twelve zeros gets the hash of `a00:9::` as its `exporter_id`, not the IPv4 number.

**Cause.** The usual ClickHouse tables for goflow declare the field as `FixedString(16)`, which pads shorter values with zeros. `EType` tells the
family of the flow's own addresses, but no field tells the exporter's.

**Open.** The same bytes are also a valid IPv6 address, such as `2a41:4142::`, and a new rule would give stored routers a second ID.
`--set exporter_id=NUMBER` avoids it for one router.

**Test.** `test_ingest_typed_values.py`: the expected failure `a_zero_padded_ipv4_exporter_address_is_its_number`.
