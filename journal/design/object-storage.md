# Exports to a bucket stage open uploads

**Problem.** The export protocol relied on rename, directory exchange, hard links and file locks. S3 has none of them, and a reader that
lists a prefix must still get one whole export, nothing or an error.

## The client

| Option | Outcome |
| --- | --- |
| Arrow's `S3FileSystem` in an untrimmed executable | Not built. Its interface has no conditional write, and cannot leave an upload open for another process. |
| AWS's SDK, linked into `tercet-files` | Not built. Every ingest would load its libraries; see cli-start-up.md. |
| AWS's SDK in `libtercet-s3.so`, loaded by `dlopen` | Chosen. libarrow stays trimmed, and no executable gains a dependency. |

The first run aborted: the stubs of `libarrow-omitted.so` are global, and overrode the SDK's functions. `trim_arrow.sh` now renames them.

## Staging

| Option | Outcome |
| --- | --- |
| Write to the final keys under markers | Not built. Readers would fail during the whole job, and after a failed one. |
| Write to hidden keys, and copy at publication | Not built. Readers would fail while the server copies every byte. |
| Leave a multipart upload to the final key open | Chosen. Publication is one request per file, whatever its size. |

The cost is about nine small requests per file, to record, create, check, complete and clean up its upload. Late rows and merged files must be
readable or have no final name yet, so they are ordinary objects. Kept and merged files reach their name by `UploadPartCopy` with a condition on
the ETag. An open upload has no ETag, so publication writes the ETags into the manifest.

`ExportStore` has the steps, and `JobExport` drives them for both kinds. Every process sees the same bucket, so only the client performs
them. Exporters only check that they see the client's lock, which detects another endpoint or missing credentials before any part is written.

It was wrong to assume that a completion is atomic. When a test killed the client during one, MinIO kept the upload but had dropped its parts, and
the repeat failed with `InvalidPart`. An upload now counts as open only if it lists its parts, so the repeat computes that file again.

## The lock

A lock's age is the response's `Date` minus the object's `Last-Modified`. Both come from the server, so no client's clock matters, and the
twelve locks of a killed night expire together. S3 cannot make one key's write depend on another key. A client that has lost its lock is
therefore stopped in three ways: its successor aborts its uploads, the manifest is replaced only on its earlier ETag, and it deletes only keys
that it listed before it last verified the lock. If it was paused just before it wrote its markers, those fail readers until the next export.

## Checked against S3's documentation

Parts have 5 MiB to 5 GiB except the last, and an upload has at most 10,000. A failed condition gives 412, and a concurrent write 409.
Throttling is 503 `SlowDown`, to be retried with exponential backoff. Only MinIO was run.

## Faults that tests found

- The SDK does not retry an error whose name it does not know, even with status 503. A MinIO that was starting failed 2 of 18 exports with
  `XMinioServerNotInitialized`. The status now decides too.
- A MinIO that was killed while it created an upload left an empty metadata file, in one of 20 runs. It lists such an upload and answers an abort
  with 204, but keeps the file. The upload has no parts, and the tests do not count it.
- From reading: a lock's renewal can take effect after its client was killed. A conflict therefore needs two renewals.

## Speed

The target is 1.25 times the longer of a directory export and a parallel upload, and it is missed. The first figure, 2.8 to 3.7, was for
the sorts alone, with MinIO on the cluster's cores. `bench/object_storage.py` runs the whole nightly, and gives each side four cores. The host's
load was 90 to 160 on 32 cores, so wall times are noisy. With 16M flows, on tmpfs and without the oracle:

| | Wall s | Sender's CPU s | MinIO's CPU s |
| --- | --- | --- | --- |
| Directory | 14.6, 22.0, 11.2 | 34.7, 38.2, 27.4 | |
| Upload with pyarrow, 16 threads | 8.0, 15.2, 9.0 | 5.8, 4.2, 3.9 | 8.6, 8.9, 8.3 |
| Bucket | 21.3, 27.2, 18.9 | 35.9, 34.2, 30.5 | 12.8, 11.1, 10.5 |
| Bucket, `--distributed` | 21.9, 21.5, 17.1 | 44.1, 32.0, 29.9 | 13.7, 11.2, 10.1 |

The medians' ratios are 1.46 and 1.47. One run with 2M flows, where the fixed costs dominate, gave 2.9 and 2.3.
A trace of every request with 4M flows, in 152 files, shows where the difference comes from.

- No part exists before the first shuffle ends, 2 to 3 s into a run of 11 s. So the roofline is that time, plus the upload, plus the markers' 1 s.
- There were 2,090 requests, of which 180 carried data. They double MinIO's CPU time at that size, and add a third with 16M flows.
- The eight encoding threads waited 45 s for requests in total.

| Attempt | Outcome |
| --- | --- |
| Up to eight threads per core instead of two, which keep their writers | The client has 16 uploads in flight instead of 8, and a one-core exporter 8 instead of 2. |
| No `Expect: 100-continue` | One round trip less per write |
| No read of an object that the listing lacks | 2,030 requests |

Together, but without the exporters' threads, they gave 1.43 and 1.63 against 1.62 and 1.67 in alternating runs with 4M flows. That is within the noise, so
none was timed alone. They should matter more with a remote server's latency, which was not measured. Not tried: the batch's loop still
makes about 16 requests per job in turn, for its lock and inventories.

### The end of an export

A profile with 16M flows gave the client 4.7 CPU s for a bucket and 2.3 for a directory in tmpfs. The SHA-256 of the signed payloads, which plain HTTP
needs, is 1.1 s of that. The sender's cores are the bottleneck, so **the roofline is the directory's time, plus about 18% for the sender's further CPU time, plus the
markers' 1 s**. That is within 1.25 only if the directory takes over 14 s.

| Attempt | Outcome |
| --- | --- |
| Remove the staged files during the markers' second, and only the assembly after it | Kept. In a trace on a loaded host, that removal was the last 0.5 s or so. It was not timed alone. |
| 64 threads for the small requests instead of 16 | Not kept. A load average of 300 hid any difference. |
| Create invalid objects at the final keys early, so that a first export need not wait | Not built. A reader of CSV could get the listed size of the new object's bytes, and so a part of its rows. |

These runs had an otherwise idle host, with `bench.queries` on other cores and the same disk. DuckDB and pyarrow read each export back equal to the oracle, except that
a timeout ended both benchmarks, possibly before the check of their last run.

| Seconds | Directory | Upload | Bucket | `--distributed` | Ratios within each round |
| --- | --- | --- | --- | --- | --- |
| 16M flows | 8.97, 8.54, 8.09 | 2.4 | 11.66, 11.42, 10.72 | 11.51, 10.89 | 1.30, 1.34, 1.33, and 1.28, 1.28 |
| 40M flows | 16.75, 18.57 | 5.4 | 21.18, 23.39 | 19.68, 23.90 | 1.26, 1.26, and 1.17, 1.29 |
