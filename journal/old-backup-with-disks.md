# `cluster up --disks` on a backup of 0.1.0 set all data aside (OR12)

- **Found by** the operations tester (a model). The command succeeded, every worker moved its files to `foreign-unknown-*/`, and jobs aborted.
- **Cause.** A copy's new ID went only to those directories of a worker with disks that had `identity`, which 0.1.0 never wrote.
- **Fix.** A directory with `segments/` gets it too.
- **Also checked.** By reading: `disk-0.partial`, which an interrupted move into the first disk leaves, was omitted as well. It is now included, without a test.
- **Cost.** None.
- **Test.** `test_a_backup_of_the_first_release_starts_with_disks` in `tests/test_backup_procedures.py`.
