# A used batch ID confirmed other records (QC3)

Found by the core tester (a model), with constructed input. The ingest exited 0 with `duplicate: true`.

- Cause: the multiset checksum multiplies once per word. Inverting bit 63 of a word inverts only bits 63 and 34 of the state, and
  inverting those bits of the next word cancels that.
- Fix: an ingest stores a checksum that mixes twice more after each word. The client sends both checksums, and a repeat may match
  either, so the batch IDs of earlier releases stay valid. No stored layout changes.
- Cost: the client hashes its input again, not timed. The upload protocol has version 3. An ingest's listed `checksum` differs from 0.2.0's.
- Still open: IDs that earlier releases committed keep the weak checksum, as do file digests and a sort's published `checksum`. So such
  a file is refused as a repeat without a batch ID. A stronger digest would need two index lookups per file.
- Tests: tests/test_ingest_checksum.py, with an expected failure for the refusal. tests/test_upgrade.py repeats old batch IDs.
