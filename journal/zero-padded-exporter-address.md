# A zero-padded IPv4 `SamplerAddress` is hashed as an IPv6 address

**Found by** a tester (a model).

**Symptom.** A 16-byte `SamplerAddress` with 10.0.0.9 and twelve zeros got the hash of `a00:9::` as its `exporter_id`, not the IPv4 number.

**Cause.** The usual ClickHouse tables for goflow declare the field as `FixedString(16)`, which pads shorter values with zeros. `EType` tells the
family of the flow's own addresses, but no field tells the exporter's.

**Fix.** The address itself tells, except in `2000::/3`: IPv6 assigns no other unicast address below `fc00::`. A binary value in that range is
refused, naming `--padded-exporters`. The ingest also reports a name for the old hash, so the leader's check of exporter names refuses a
dataset that has the router under that ID.

**Cost.** Such a dataset needs the option in every later ingest, as do binary exporters such as `2a41:4142::`.

**Test.** The two `padded` tests in `tests/test_ingest_typed_values.py`.
