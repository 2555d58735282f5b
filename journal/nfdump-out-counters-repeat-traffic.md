# nfdump's `out` counters repeated the `in` counters (part of N18)

**Found by** a review of the recorded limits (a model). A flow of 1,000 bytes was stored as 2,000.

**Cause.** Some exporters count a flow as it enters and as it leaves, and others use the same fields for its two directions.

**Fix.** One row cannot tell, but a file can: it is refused if all flows of an exporter have equal counters and one is TCP with payload.
Pings and refused connections are symmetric in ordinary files, so they alone refuse nothing. `--skip-type out` and `--store-type out` select the reading.

**Still identical.** A file in which such an exporter has no TCP payload, or shares its `exporter_id` with another, equals one of symmetric traffic.

**Cost.** A file with only the flows of a TCP echo service needs `--store-type out`.

**Tests.** The last two of `tests/test_ingest_repeated_traffic.py`.
