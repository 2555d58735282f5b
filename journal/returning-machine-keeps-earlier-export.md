# A machine that missed a publication keeps its earlier export (N29, open)

**Found** in the docs. The machine's directory shows the previous files and manifest until `batch repair`. The client's manifest is right.

**Cause.** Only a client knows an export's path, and only while its command runs. A command's [final check](machine-lost-after-its-check.md)
also updates a machine that has returned by then.

**Failed attempt.** After the commit, the client told the leader the path, the `generation` and the absent machines. Each exporter polled the leader every 2 s, and removed
an export of a lower generation. It was undone, since it [deleted the current export](returning-exporter-deletes-current-export.md) of a shared directory.
An export tester (a model) also found that:

- The removal wrote no markers, so a pattern's reader opened 222 of 1,500 files without an error.
- A `read` token could evict all other tokens' records for good, without an audit line.
- A directory's name that is not UTF-8 was altered in the JSON body.

**Why a narrower removal is not enough.** An exporter cannot tell whether others share its directory, and it can pause between any check and the next system call.

| Option | Defect |
| --- | --- |
| An exclusive lock | A paused exporter blocks every later export. On NFS the lock expires during the pause, and some file systems have none. |
| Removing only the files that the checked manifest lists | Their names are unique, but `_manifest.json` and the markers are not, and no system call removes a name only if it is still the same file. Without markers, readers get a subset. |
| Working through a descriptor of the directory | It excludes a version that is exchanged in, but not a replacement in place. |

**Test.** `a_machine_that_missed_a_publication_drops_its_earlier_export` in `tests/test_export_remedies.py` is expected to fail.
