# A file that 0.4.0 stored is stored again after the upgrade

**Found by** the readers and disks tester (a model).

**How it shows.** 0.4.0 stores a sampled goflow2 file with `--keep out_bytes`. After the upgrade, the same command on the unchanged file exits with
status 0, and doubles `bytes`. So does `--skip-stored` on a copy at another path. Without the kept counter, the repeat is refused.

**Cause.** A file is recognized by the digest of its records, and [scaling the kept counter](sampling-kept-counter.md) changed them. Only
`--skip-stored` also recognizes an unchanged path, inode, size and times. Any other fix that changes a stored value should have the same effect.

**Test.** `test_an_unchanged_file_is_not_stored_again_with_another_reading` in `tests/test_open_reader_finds.py`. It gets the records of 0.4.0 from
`--no-scale-column`.

**Open.**
