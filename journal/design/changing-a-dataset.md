# Deleting, replacing and adding a column

**Problem.** Each of these needed an export and a new ingest, or left a gap between an undo and an ingest. The rejected options were not built.

## Deleting

A deletion is one more kind of `DeletionRule`, so it shares the commit, the copies and the handling of full disks with expiry and undo.
One holder of each group counts the matches of each member, reading only the filter's columns. Every replica then assembles the
unchanged members from those counts. Evaluating the filter during the assembly would read three times as much, and a replica that was
5 s slower would have to copy the whole group.

Filtering only the snapshot at the start would leave matching records with a lower sequence than the deletion's. So later passes
filter the new ingests, and from the third on, commits wait.

A repeated ingest restores lost segments, which would also restore deleted records. Keeping each filter and applying it again would keep
the very address that had to be erased. The repeat is refused instead, and names `--replace`.

## Replacing

The undo is a field of the ingest's commit record, so a recovery has both or neither. Replacing an ingest that is already undone is an error:
otherwise two concurrent corrections would both be stored.

## Adding a column

The schema carries the defaults, and the reader supplies them for a segment with fewer words. The difficulty is that checksums cover all columns.

- *Hashing only the original columns* would take two files that differ only in the new column for one, and lose the second.
- *Parsing each file again under each earlier schema* fails for a pipe, and doubles the cost for ever.
- *Hashing each block once per schema* was chosen. A stored version names the schema of its checksums.

An upload with a batch ID commits with the schema that it started with. One that relies on file comparisons starts again, since its
checksums would miss a concurrent ingest of the same file under the new schema.

Only the original columns decide how a file is read. Otherwise a file without a header would silently store its signs in the new column.

**Tests.** `tests/test_dataset_changes.py`, `tests/test_add_column.py`, `tests/test_dataset_history.py`.
