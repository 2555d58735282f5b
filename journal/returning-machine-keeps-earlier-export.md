# A machine that missed a publication keeps its earlier export (N29)

**Found** in the docs. The machine's directory showed the previous files and manifest until `batch repair`. The client's manifest was right.

**Cause.** Only a client knew an export's path, and only while its command ran.

**Fix.** After the commit, the client tells the leader the path, the `generation` and the machines whose exporters are absent. Each exporter asks the leader at
its start and every 2 s, which also covers a pause and a partition. It removes an export of a lower generation that has parts on machines' own disks, and confirms that.
For a role token, it removes only that token's exports.

**Rejected.** Removing a manifest of the same generation would also drop the copies that a repair has replaced. But it could race with a later repair that uses them.

**Cost.** Keys of feature version 7 below `exports/missed/`, of at most 1 MiB; beyond that the oldest are dropped. One route, two RPC methods, and one request per exporter every 2 s.

**Limits.** Nothing can change a machine's disk while its exporter is down or reaches no leader, so the earlier files are visible until then. A machine that returns
after a repair of the same export keeps its copies of the repaired parts until `batch repair`.

**Tests.** In `tests/test_export_absent_exporters.py`: `a_machine_that_missed_a_publication_drops_its_earlier_export`, which failed without the fix, and
`a_missed_publication_removes_no_current_export_and_none_of_another_token`.
