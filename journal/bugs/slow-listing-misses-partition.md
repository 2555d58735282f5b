# A listing misses a partition

PL21, found by the clients tester (a model). Version 0.4 [fixes it](../design/export-pattern-readers.md) for a reader that lists the files within 1 s.

**Symptom.** A reader of `DIR/*/part-*.parquet` that overlaps a replacement can miss a partition without an error.

**Cause.** The reader resolves paths anew in each system call, and skips what is missing. It loses a partition if the exchange falls
between its listing of a part and that part's `stat`, or after its listing of `DIR` when the new export has further partitions. Neither
needs a stall. A third way does: a directory that it has opened is emptied 100 ms after the exchange.

**Attempts.** Each was built in a Python model of the publication, with `renameat2`. DuckDB 1.5.1 read in a loop during 1,000
replacements of three partitions. The table counts the wrong answers without an error.

| Publication | Same partitions | One differs | Assessment |
| --- | --- | --- | --- |
| As today | 8 | 27 | 1% of the reads fail. |
| Never delete a replaced version | 4 | 34 | No fix, so neither is a longer grace period. |
| Fixed part names, as in 0.2.0 | 253 | 69 | Also mixes two exports. |
| Empty files under the new names, 100 ms before the exchange | 6 | 8 | Mostly adds rows of the other export. |
| An invalid file in each partition, for 100 ms after the exchange | 0 | 0 | Two thirds of the reads fail. So would a reader that the new manifest triggers, and every reader after a kill in that time. A longer stall still loses rows. |
| The export's key in each partition's name | 0 | 0 | Changes the values that Hive readers take from the path, and breaks `DIR/NAME=VALUE/`. |

The last two give up the replacement in one step or the Hive layout, so neither was adopted.

**No fix keeps both.** Let the old export have the partition `a`, and the new one `a` and `b`. One reader lists `DIR` before the
exchange, and another after it. Both then list `DIR/a` and read its files, with the same calls. The second must succeed, so the first
does too, and it never asks for `b`. Only a name in the first listing that fails afterwards could stop it, and the reader skips missing names.

A reader that takes the names from the manifest is not affected.

**Test.** tests/test_export_readers.py and tests/test_export_order.py each have an expected failure for a reader that pauses
throughout a replacement.
