# Recognizing stored and grown files

**Problem.** The error for a partly stored directory advised a new `--batch-id`, which gave 34,725 flows for 18,921. A log that had
grown was stored again in full: 5 records for 3. File digests were forgotten after 35 days, and needed a parse of every file.

**Design.** The *file registry* is a map within the ingest index, whose keys have ordinals that are never forgotten. So it is on the workers,
replicated and recovered, with no new storage code. Each ingest commits four entries per file.

| Key | Purpose |
| --- | --- |
| Path, inode, size and times | Skips a file unread. It is omitted if the file changed within the last clock tick. |
| Record count and checksum | Skips a copy in any format |
| Path | The last version at that path |
| First record | The last version that starts so, for rotated files |

A commit is refused if an entry for the content or first record of its files has changed since the client read it. The client then selects again.

## Options

These were rejected by reasoning, and not built.

- *A state file on the client* cannot be written atomically with the commit, and other hosts' ingests do not update it.
- *An error for a grown file* would block a cron job's whole directory for ever, since the ingest is atomic.
- *A hash of the byte prefix* misses a JSON array, a rewritten Parquet file and a file that was compressed later, so growth is decided on
  records. Bytes serve only to refuse: if the first and last 64 KiB of the stored length are unchanged, but the first or only the last
  stored record differs, then the options changed or a row was stored incomplete.
- *Any file that starts with a stored file's records has grown* would drop rows of a daily snapshot that extends yesterday's. A file that is
  unchanged at its own path has not been rotated.
- *Uploading during the first read* saves a parse of new files, but uploads a grown or touched file in full only to discard it.

## Cost

Three alternating runs on 3 local workers, with a test build, on a host whose load was about 58 on 32 cores. Each small file has 200 rows.

| | 0.3.1 | With the registry |
| --- | --- | --- |
| `--skip-stored`, 5 new files among 10,000 | | 0.40 to 0.46 s |
| `--skip-stored`, no new file | | 0.32 to 0.39 s |
| Plain ingest of 10,000 files | 0.59 to 0.68 s | 1.37 to 1.57 s |
| The leader's peak after the first of those | 35 MiB | 96 MiB |
| One CSV file of 30 million rows | 0.84 to 0.88 s | 0.59 to 0.91 s |
| One small file, median of 41 | 43 ms | 42 ms |
| Index bytes per file and copy | 150 | 550 |

A leader with the smallest cap, 32 MiB, took 8,000 files in one ingest. It now takes 2,000, and refuses 4,000 with an error that names the cap it needs.

New files are parsed twice with `--skip-stored`, and grown ones three times. An ingest with a grown file uses one thread, which keeps the
order of its records. The leader keeps one catalog entry per shard of up to 24,576 entries. Its buffer stops growing at 69,632 entries.

## Mistakes on the way

- A plain ingest read the registry after its files, so an ingest of a longer version could overtake it unnoticed. It now checks the file's status.
- Undoing a second, complete copy of a grown file hid the first from a plain ingest. Such a version is now marked as appended.
- The entries took 750 bytes per file in the hexadecimal commit request, so 144,000 files exceeded the 64 MiB of an HTTP body. Upload
  messages are now zstd in base64. That ingest takes 16 s and 471 MiB in the client, and `--skip-stored` directly after it 24 s.
- Later fields raised that client to 523 MiB, above its bound of 512. Reserving the entries' vector gave 517. With 144,000 distinct files, an
  uninitialized compression buffer and freeing the reader's end records then saved 26 MiB, and freeing the encoded message before the request 40.
  The peak is 459 MiB with `--batch-id`, and 486 MiB without.
- A shard without copies would have blocked ingests for ever, since it never expires. It is now discarded once all workers are up and its
  batch IDs are forgotten, and older unknown files are refused.
- A commit passed three memory checks, and the first named a cap that sufficed only for the HTTP body: 64 MiB for 21,500 files, whose commit
  mapped 158 MiB. A large commit is now admitted as a whole first, and names 160 MiB. Moving the entries instead of copying them, and freeing
  the encoded message, together cut the peak to 125 MiB.

## Limits

See [copies and rewritten files](../bugs/copies-stored-twice.md#limits).

## Ingests of earlier releases

- Release 0.1.0 kept one digest per ingest, so no rule recognizes a part of one. While a dataset remembers such an ingest, an ingest without
  `--batch-id` is refused. File times cannot narrow this, since a second delivery has a new time.
- A match of only the multiset checksum is refused as unverifiable. Refusing every such match would break the repeat of an old command, so
  a file that has not been modified since still counts as a repeat under the same batch ID, or with `--skip-stored` under the same name.
  Only a file that is constructed to collide, and backdated, passes both tests. No stored checksum resists construction: the current one
  is a sum of invertible hashes, so one chosen word gives it any value.

**Tests.** `tests/test_ingest_skip_stored.py`, `tests/test_ingest_checksum.py`, `tests/test_upgrade_retention.py`.
