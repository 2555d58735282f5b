# A file that 0.4.0 stored is stored again after the upgrade

**Found by** the readers and disks tester (a model).

**How it shows.** 0.4.0 stores a sampled goflow2 file with `--keep out_bytes`. After the upgrade, the same command on the unchanged file exits with
status 0, and doubles `bytes`. So does `--skip-stored` on a copy at another path. Without the kept counter, the repeat is refused.

**Cause.** A file is recognized by the digest of its records, and [scaling the kept counter](sampling-kept-counter.md) changed them. Only
`--skip-stored` also recognizes an unchanged path, inode, size and times. Any other fix that changes a stored value should have the same effect.

**Fix.** A plain ingest refuses a file whose path, status and record count are those of a live version from before feature version 7, if its
records differ. The error names `--skip-stored`, `--replace` and a new `--batch-id`.

**Cost.** Storing such a file, or any unchanged object, a second time with another `--map` needs a new `--batch-id`.

**Test.** `ingest_changed_readings`. It gets the records of 0.4.0 from `--no-scale-column`.

**Open.** A copy at another path, a file with other times, or one with another record count is still stored again. The registry finds no version by its bytes.
