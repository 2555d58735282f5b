# Readers of a pattern during a replacement

## Problem

A reader of `DIR/*/part-*.parquet` could [miss a partition](slow-listing-misses-partition.md) during an exchange, and a reader of
`*.csv` got [partial data](partitions-lack-incomplete-marker.md) during a replacement in place or after a kill in one. Both list and
check the files in many system calls, and skip what is missing.

## Options

| Option | Assessment |
| --- | --- |
| `DIR` as a link to a versioned directory | Helps only a reader that resolves the link once. One that passes the whole path in each call sees an exchange. Not built. |
| The export's key in each partition's name | [Built and rejected](#the-two-options-for-any-pause). |
| Refuse to replace a partitioned export without a flag | [Built and rejected](#the-two-options-for-any-pause). |
| Markers after the exchange | Fails the reader that the new manifest triggers. Not built again. |
| Markers and all new names, 1 s before the markers disappear | **Chosen**, for both kinds of replacement. |

A reader whose listing starts before the markers are complete, and ends within 1 s, sees a marker or only the old export. One that
starts later finds every new partition and name. It then fails on a marker or an old name, or skips those and has the whole new export.

## The two options for any pause

Both were built into the client for N12 and N13, and so was a third, which keeps the replaced version until the next export. Each commit is undone by the next.
An export of 50 rows in the partitions {0, 1} was replaced by one of 75 rows in {1, 2, 3}, while three readers paused. Each variant ran once, since the order is fixed.

| | As released | The key in each partition's name (36d915ab) | Refuse the replacement (f902597a) | Keep the replaced version (60805481) |
| --- | --- | --- | --- | --- |
| The second night's exit status | 0 | 0 | **1**, and the old rows stay | 0 |
| A reader that has listed the partitions | **25 rows** | No rows | The old export | **25 rows** |
| One that has read the first partition | **A mix of both** | **25 rows** | The old export | **A mix of both** |
| One that has opened a partition's directory | **No file** | **No file** | Its file | Its file and a marker |
| A reader of a bucket's pages | **Wrong rows** | **Wrong rows** | The old export | Not changed |
| The values that DuckDB takes from the paths | `1` | **`1~b209fb31fd434360`** | `1` | `1` |
| DuckDB on `**/*.parquet` in the parent, afterwards | 75 rows | 75 rows | 50 rows | **An error** |

So the key is not safe for any pause. It protects one of the readers, and it makes every Hive reader's values wrong, without any pause. The refusal is safe only because nothing
is replaced: it fails each later night of a partitioned export, which includes every incremental one, and a flag that permits the replacement brings all errors back. The kept version
protects one reader, doubles the space, and fails a recursive pattern all day. **N12 and N13 stay open**, and the next two sections show that no design closes them.

## No layout protects a reader of pages

A continuation request returns the keys above the previous page's last key, as they are now. After a replacement, a new reader must succeed, so every key that matches the pattern is a valid file of the new export.
Let a reader read a page with some, but not all, files of the old export, and pause throughout the replacement. Its remaining pages are a suffix of the new listing. They have only valid files, so it gets no error,
and it has some old rows and any number of new ones. That holds for all key names and all markers, which exist only during the replacement, so also for a marker on every page and a prefix for each export.
The bucket keeps no state for a listing, so the export cannot wait for that reader either.

## No layout protects every reader

Assume that a path resolves exactly if its directory lists it, and that a reader passes whole paths and skips a missing directory,
as `glob`, a shell and DuckDB do. After a replacement, a new reader must get the new export without an error. So **every path that
then matches the pattern is a valid file of the new export**, whatever links or tombstones exist. Let a reader list `DIR` and
pause throughout the replacement. It holds no descriptor, so no protocol can tell it from an `ls` that has ended, or wait for it.

1. If it has already read one of two directories, it finds the other one missing or with new files. It gets a part of the old
   export or a mix, and no error. That holds for every layout in which the pattern spans two directories.
2. If it has found no file yet, it gets the new files of those directories that both exports have. That is all or nothing only if the
   new export has no new directory, or no old one. A moving window adds a directory, so every partition would need a new name
   each night. That breaks the documented `DIR/NAME=VALUE/`, and each partition location in a Hive metastore.
3. If it has found a file and not yet opened it, the open fails, because the names of two exports differ. This reader is safe at any speed.

So the exception is cases 1 and 2, each with a pause of over 1 s. Two expected failures remain for it. Without markers, case 2 needs
no pause at all, which is the column 0.3.1 below.

| Further option | Assessment |
| --- | --- |
| A tombstone in the vanished partition | A new reader lists it too, and fails. |
| Empty directories for the next days | Avoids case 2 only for time bins. DuckDB still skips a partition whose names vanish between its listing and `stat`. |
| Another escaping of the same value each night, such as `%3A` and `%3a` | Keeps Hive's values, but not the paths, and leaves case 1. |
| A file or a looping link under the vanished partition's name, which a new reader does not enter | Tried on a directory made by hand: `glob` and DuckDB skip it without an error, and the file fails pyarrow. |

None of them was built into the client.

## Waiting only for a reader

A fixed wait cost every replacement 2 s. A reader in cases 1 and 2 has listed a directory that contains partitions, which sets that
directory's access time. The export backdates those times by 48 hours when it starts, so that `relatime` records the next listing,
and lists with `O_NOATIME` itself. If they are unchanged once the markers exist, the job's own duration was the grace period, and
the exchange follows at once. A probe detects `noatime`, where the wait stays. It also stays in place, since NFS clients cache listings.

inotify cannot tell the export's listings from a reader's, and fanotify is unavailable in most containers. Both would lose their
state when the client is killed.

## Markers

No content fails every CSV reader, and a dangling link fails only those that do not check names. So CSV and raw get both: invalid
content for DuckDB, pyarrow and pandas, and a link for `cat`. All invalid files are hard links to one, so they need no free block.
If marking fails, as on a full disk, the replacement happens in place, which frees the old parts before it creates partitions.

## Measurements

Real exports replaced each other without a pause, with partitions {0, 1} and {1, 2, 3}. DuckDB, `pyarrow.dataset` and a lazy `glob`
took turns reading in a loop. The table has the partial or mixed counts without an error, per number of replacements.

| Replacement | 0.3.1 | First version | Final |
| --- | --- | --- | --- |
| Exchange, Parquet | 17 in 181 | 0 in 74 | 0 in 147 |
| Exchange, CSV | not run | not run | 0 in 73 |
| In place, Parquet | 8 in 323 | 0 in 142 | not run |
| In place, CSV | 1,014 in 325 | 3 in 142 | 0 in 411 |

## Wrong guesses

- The Parquet markers of 0.3.1 would suffice in place. They existed for milliseconds, which a reader can pass between two calls.
- The order of the two markers would not matter. The first version created the file first and removed the two in any order, so a
  reader that does not parse counted the file's lines. The link now comes first and goes last.

## Cost

If a reader was detected, an exchange of exports with a common partition takes 2 s longer: 1 s of markers, and 1 s before it empties the directories that a
reader may have open. A replacement in place of several files takes 1 s longer. Jobs wait concurrently. Pattern readers fail for
1 s, and after a kill in that second until the repeat, although the old manifest is still true.

**Test.** `tests/test_export_readers.py`.
