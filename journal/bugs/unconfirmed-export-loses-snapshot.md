# The rerun of an unconfirmed export lacked its snapshot (VL2)

**Found by** tester of the export fixes (a model). After an expiry, `batch rerun` of a job whose client had died after the commit
failed.

**Cause.** A succeeded job kept its snapshot only for an export to the machines' own disks.

**Fix.** It also keeps it if its publication is unconfirmed.

**Not changed (VL1).** Such a rerun replaces a later export in the directory that it is given. So does the rerun of any other job:
it is a new batch. `batch repair` keeps the later export.

**Cost.** Removed records can take disk space for 24 more hours.

**Test.** `tests/test_rerun_publication.py`.
