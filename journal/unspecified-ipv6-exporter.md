# The unspecified IPv6 address counts as an exporter (EX6)

**Found** by an export tester (a model). Rows with 16 zero bytes in `ra` all got the ID of `::` instead of their `exid`. The text `::` did so in 0.4.0 too, unlike `0.0.0.0`.

**Cause.** `read_exporter` knew only the IPv4 form of an unset address.

**Fix.** `::` is unset in every type.

**Cost.** A retraction of such a row differs in `exporter_id` from what 0.4.0 stored for the text, unless it sets `exporter_id=3344075112`.

**Test.** `an_unspecified_exporter_address_is_unset` in `tests/test_ingest_binary_exporters.py`.
