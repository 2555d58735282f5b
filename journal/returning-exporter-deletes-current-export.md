# A returning exporter deletes the current export of a shared directory (EX1)

**Found** by an export tester (a model), in unreleased code. The exporters shared a directory that the client did not see. One restarted during a publication and was paused.
`run` exited with status 0, and the exporter then deleted 799 of the 800 new parts and the manifest.

**Cause.** Its removal of a [replaced export](returning-machine-keeps-earlier-export.md) held only a shared lock, and deleted by path and pattern after checking the manifest once.

**Fix.** That mechanism is undone, with its route, RPC methods, etcd keys and polling. An exporter changes a directory only at a client's request.
This also removes its three other bugs (EX2 to EX4), which the linked file lists.

**Cost.** A machine that missed a publication again keeps its earlier export until `batch repair`.

**Test.** `an_exporter_that_returns_during_a_publication_keeps_the_new_export` in `tests/test_export_absent_exporters.py`.
