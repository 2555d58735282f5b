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

## Speed

The target is 1.25 times the longer of a directory export and a parallel upload, and it is missed. The nightly's sorts ran twice at each size, with
the cluster and MinIO on the same four cores of an overloaded host:

| Flows | Files | Directory | Upload with pyarrow, 16 threads | Bucket | Bucket, `--distributed` |
| --- | --- | --- | --- | --- | --- |
| 1M | 120, 112 MB | 1.08, 0.93 s | 0.89, 0.80 s | 6.21, 3.72 s | 4.30, 4.27 s |
| 4M | 135, 449 MB | 1.82, 1.54 s | 1.29, 1.84 s | 5.61, 5.17 s | 6.62, 6.81 s |

One second is the markers' grace period. The rest was not profiled. The candidates are that sorting and MinIO share the cores, that a file takes
five writes instead of one, and that the batch's loop takes each job's lock and inventory in turn.
