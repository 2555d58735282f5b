# A returning exporter deletes the current export of a shared directory (EX1)

**Found** by an export tester (a model), in unreleased code. The exporters shared a directory that the client did not see. One restarted during a publication and was paused.
`run` exited with status 0, and the exporter then deleted 799 of the 800 new parts and the manifest.

**Cause.** Its removal of a [replaced export](returning-machine-keeps-earlier-export.md) held only a shared lock, and deleted by path and pattern after checking the manifest once.

**Fix.** The removal was undone, and then built again with a fence that each holder of the export's lock revokes. The linked file describes it.

**Test.** `an_exporter_that_returns_during_a_publication_keeps_the_new_export` in `tests/test_export_absent_exporters.py`, and
`a_paused_removal_neither_blocks_nor_damages_a_later_publication` in `tests/test_missed_publications.py`.
