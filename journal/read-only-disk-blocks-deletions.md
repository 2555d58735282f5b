# One read-only disk stopped all deletions of its worker (OR2)

**Found by** the operations tester (a model).

**Symptom.** After a drop, the three writable disks of a worker kept every file, and the worker logged five failures a second.

**Cause.** The list of deletions ended at its first error, and the leader sent the same list again. By reading, the restore of quarantined files after a
recovery likewise kept the worker from storing its position.

**Fix.** Each deletion fails alone, and a read-only disk [hides](read-only-disk-blocks-decommission.md) the copy instead. Such a disk restores its
quarantine once it is writable; no test covers that.

**Cost.** When the disk is writable again, the hidden files of a dropped dataset are unknown to the catalog, so they pass through the quarantine.

**Test.** `read_only_disks: a_read_only_disk_blocks_no_deletion_on_other_disks` failed without the fix.
