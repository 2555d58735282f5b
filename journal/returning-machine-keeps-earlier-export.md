# A machine that missed a publication keeps its earlier export (N29)

**Found** in the docs. The machine's directory showed the previous files and manifest until `batch repair`. After a missed repair, it had a second copy of the repaired parts.

**Cause.** Only a client knows an export's path, and only while its command runs.

**Failed attempt** (8a02785f, undone in d5e0201a). The client told the leader the path, the `generation` and the absent machines, and a returning exporter deleted by path under a
shared lock. A paused exporter [deleted the current export](returning-exporter-deletes-current-export.md) of a shared directory. An export tester (a model) found the other defects of the table below.

| Rejected | Defect |
| --- | --- |
| An exclusive lock | A paused exporter blocks every later export. |
| Removing only the files that the checked manifest lists | `_manifest.json` and the markers have no unique names. |
| Working through a descriptor of the directory | It does not exclude a replacement in place. |

**Fix.** The leader's record is back, and the removal is fenced. The exporter creates a private directory, checks that no lock file exists, and only then reads the manifests.
It removes an entry by renaming it into that directory, and creates a marker as a link from it. Whoever takes the export's lock first moves the directory away,
so every later system call of the removal fails, however long it was paused. The removal holds no lock and blocks nothing.

| Defect of the first attempt | Now |
| --- | --- |
| A pattern's reader got a subset (EX2). | Markers precede the removal by 1 s. The manifest goes last, so an interrupted removal continues. |
| A `read` token evicted all records, or blocked them with failing ones, without an audit line (EX3). | Eviction takes from the owner with the most bytes, the list has pages, a failure is logged once, and the route is audited. |
| A name that is not UTF-8 was altered (EX4). | It is a query parameter. |
| A repair or a second export of one job keeps its `generation`, so nothing was removed (EX8). | The manifest's `publication_number` orders those. |

A directory that has an assembly of the reported or a later publication is kept, since the assembly of a repair relies on the published parts.

The exporter also [asks a witness](returning-exporter-deletes-restored-export.md) whether the later export still exists.

The records were first etcd keys, which `cluster recover` forgot (TR3, found by the recovery tester, a model). They are now in the catalog, which the workers' commit records restore.

**What no fix can cover.** From the machine's return until its exporter reaches the leader, the machine's state equals that of one that has missed nothing.

**Cost.** A catalog change and field (feature version 7, at most 4 MiB of records), one route, two RPC methods, and one request per exporter every 2 s. A returned machine's copy of a repaired
part no longer serves a second repair.

**Test.** `tests/test_missed_publications.py`.
