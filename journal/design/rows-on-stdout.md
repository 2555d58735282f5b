# Rows on stdout

## Problem

`--output -` must print any number of rows, in order and once each. A directory export takes parts in any order, and discards a
half-written file after a failure. A pipe allows neither.

## Options

| Option | Assessment |
| --- | --- |
| Export each part to a temporary file, and copy it out | Encodes in parallel, but a part can take gigabytes, and `/tmp` is often memory. Not built. |
| Store the output, print it, delete it | Needs disk for all replicas, `head` waits for the whole sort, and a killed client leaves the output for 3 days. **Used only with `--run-id`**, whose repeat must print every row again. |
| Stream the parts in order, and resume within a part | **Chosen.** |

Each block's checksum is verified before its rows are printed. After a failure the reader fetches the part again, from a replica or a
recomputation, and skips the printed rows. It keeps their count and a running hash, and fails if the skipped rows differ. Both cover
the whole job, so the same rule restarts at part 0 if the leader plans the job again.

A blocked pipe must not look like a dead client, so a second thread keeps polling the leader. A fetch that fails after it delivered new
rows is not reported as the worker's failure.

## Measurements

20M generated flows, 1.9 GB of CSV, three workers of 64 MiB and two threads, on a loaded 32-core host. All outputs had one checksum.

| Command | Seconds | Client's peak RSS |
| --- | --- | --- |
| `sort --output DIR --format csv` | 1.9 | 109 MiB |
| `sort --output -` | 8.3, 7.6, 8.4 | 28 MiB |
| `sort --output - --run-id ID` | 7.0 | 28 MiB |
| `export --output -` | 8.6 | 28 MiB |
| `sort --output - \| head -2` | 0.3 | 29 MiB |

One thread decodes, encodes and writes about 230 MB/s. Parallel encoding was not tried.

## Wrong guess

Every streamed part would be listed with its report hash. Those of grouped jobs had none, so the first version failed them after their
last row. As in a directory export, the digest is compared only if every part has a hash.
