# Readers of a pattern during a replacement

## Problem

A reader of `DIR/*/part-*.parquet` could [miss a partition](slow-listing-misses-partition.md) during an exchange, and a reader of
`*.csv` got [partial data](partitions-lack-incomplete-marker.md) during a replacement in place or after a kill in one. Both list and
check the files in many system calls, and skip what is missing.

## Options

| Option | Assessment |
| --- | --- |
| `DIR` as a link to a versioned directory | Helps only a reader that resolves the link once. One that passes the whole path in each call sees an exchange. Not built. |
| The export's key in each partition's name | Safe for any pause, but breaks `DIR/NAME=VALUE/` and Hive's values. Not built again. |
| Refuse to replace a partitioned export without a flag | Safe for any pause, but the documented nightly command would fail on its second night, and with the flag nothing would be gained. Not built. |
| Markers after the exchange | Fails the reader that the new manifest triggers. Not built again. |
| Markers and all new names, 1 s before the markers disappear | **Chosen**, for both kinds of replacement. |

A reader whose listing starts before the markers are complete, and ends within 1 s, sees a marker or only the old export. One that
starts later finds every new partition and name. It then fails on a marker or an old name, or skips those and has the whole new export.

The bound cannot be removed while both exports have the same partition paths. A reader that lists `DIR`, pauses throughout the
replacement and then lists the partitions makes the same calls as correct readers of single partitions. Two expected failures remain for it.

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

An exchange of exports with a common partition takes 2 s longer: 1 s of markers, and 1 s before it empties the directories that a
reader may have open. A replacement in place of several files takes 1 s longer. Jobs wait concurrently. Pattern readers fail for
1 s, and after a kill in that second until the repeat, although the old manifest is still true.

**Test.** `tests/test_export_readers.py`.
