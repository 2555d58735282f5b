# Identifying, replacing and repairing an export

## Problem

- Staged and published parts were recognized by job ID and record count. A reused run ID therefore published the earlier rows
  under the new checksum.
- Parts were replaced one by one. A reader of `*.parquet` could get a part of the rows without an error.
- With local directories, workers kept every packed part until the publication, since an exporter's disk might be lost. That is
  one more copy of the output on disk, and rules out both parts in memory and key windows.

## Identity

Each submission draws a random instance ID, and `export_id` is that ID with the job's index. The result's checksum cannot serve,
since it is known only after the last part. The snapshot's sequence cannot either, since two submissions on one snapshot can have
different splitters.

## Replacement

| Option | Assessment |
| --- | --- |
| A symbolic link to a versioned directory | Atomic on every file system, but it changes the documented layout, and `cp -r` or `rm -r` then act on the link. Not built. |
| Two renames | The directory is absent between them, also after a crash. Not built. |
| `renameat2` with `RENAME_EXCHANGE` | **Chosen.** The layout stays. The user's files and the lock move along as hard links. |

DuckDB counted the rows of `*.parquet` in a loop while 40 runs replaced an export of the same 200,000 rows:

| Replacement | Right counts | Wrong counts | Errors |
| --- | --- | --- | --- |
| Part by part | 266 | 5 | 91,439 |
| Exchange | 7,465 | 0 | 0 |

NFS, mount points and directories with subdirectories cannot be exchanged, so replacement in place remains for them. A repair
needs it too, since it adds parts to an export.

The exchange makes a listing atomic, but not a sequence of opens: the part names are fixed by the interface, so a reader that
listed the old directory opens the new files. Only the manifest's `export_id` shows that.

A failed job still leaves the previous manifest. Removing it was rejected, because `min_record_count` exists to keep the previous
export. A marker file beside the job directories would not reach a reader that tests only for the manifest, and would break
scripts that loop over the output directory.

Wrong guess: the manifest's own timestamps would still show the order of publication. An exchange does not touch the file, and the
test that the client publishes last failed. The manifest now gets the current time just before the exchange.

## Lost parts

A part is now acknowledged as soon as it is staged anywhere, and the scheduler computes it again if its file disappears. The client
checks every directory before it sends a job's last acknowledgement, so a machine that was lost during the sort costs only its own
parts. A later loss, or one in an earlier key window, also costs a scan.

`batch repair` uses the same path. It replays the original plan from the stored planning inputs, with every part marked as
delivered, and the client reports the missing ones. Keeping the ledger of each finished batch would save the sample round, but the
ledger holds the splitters and reports of all sorts, and etcd's space is limited. Instead, the job's record keeps the parameter
hashes of its part stages, and a repair aborts if its replay gives other hashes.
