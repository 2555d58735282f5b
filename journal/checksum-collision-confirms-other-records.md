# A used batch ID confirmed other records (QC3)

Found by the core tester (a model), with constructed input. The ingest exited 0 with `duplicate: true`.

- Cause: the multiset checksum multiplies once per word. Inverting bit 63 of a word inverts only bits 63 and 34 of the state, and
  inverting those bits of the next word cancels that.
- Fix: an ingest stores a checksum that mixes twice more after each word. The client sends both checksums, and a repeat may match
  either, so the batch IDs of earlier releases stay valid. No stored layout changes.
- Cost: the client hashes its input again, not timed. The upload protocol has version 3. An ingest's listed `checksum` differs from 0.2.0's.
- Tests: tests/test_ingest_checksum.py. tests/test_upgrade.py repeats old batch IDs.

## A colliding file was refused as a repeat

- Cause: a file's digest had only the multiset checksum.
- Fix: the digest's name ends with the file's ingest checksum, which must match too if both digests have one. The index's key, the
  stored layout and the upload protocol stay. Keying the index by the new checksum would double the lookups of every ingest.
- Cost: 17 more bytes per index entry, and messages show the last 111 bytes of a path instead of 128. Colliding files of one ingest
  share an entry, which matches any file with their multiset checksum.

## Ingests of earlier releases

A batch ID of 0.2.0 or earlier confirms a colliding file, and a file digest of 0.3.0 or earlier refuses one, until the ingest is
forgotten after 35 days. The index holds the same count and checksum for both files, so no comparison with it can accept the true
repeat and reject the other. A scan of the stored records could tell some batches apart, and was not tried. It cannot tell all:
segments do not record a row's file, and rows that expired, were below the watermark or were netted are gone while the ID remains.
Since 0.4, such a match is [refused as unverifiable](file-registry.md#ingests-of-earlier-releases).

## Constructed files

Both checksums are invertible, so one chosen word gave a file the count and checksum of a stored one. A used batch ID confirmed it, and
`--skip-stored` skipped it, or its first rows.

| Option | Outcome |
| --- | --- |
| SHA-256 of the bytes | Not built. A repeat may have another format or order. |
| A sum of unkeyed cryptographic hashes | Not built. A generalized birthday search breaks a short sum, and a safe one takes about 2 KiB per file. |
| A key per dataset | Not built. Concurrent first ingests would draw different keys, and a pipe cannot be read again. |
| A sum of SipHash-2-4 with one secret key per cluster | Chosen. It stays additive, so prefixes and threads work as before. It takes 2.7% of the client's CPU time for Parquet flows, with AVX-512. |

No report shows a keyed checksum. The two older checksums are still sent, and decide alone for an ingest of 0.3.1. So a constructed file can
match such an ingest until it is forgotten. Refusing these matches would have refused every true repeat from a pipe too.

No fix is possible for those ingests. Let F and G collide and differ in one row. In one history 0.3.1 stores F, and in another G, and `dataset delete` then removes that row.
Both leave the same index and records, and F is a repeat only in the first.
