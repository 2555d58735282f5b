# Undo kept the time zone of the undone ingest (NL18)

**Found by** the clients tester (a model).

**Symptom.** After the undo of an ingest with a mistaken `--timezone`, later ingests were 8 hours off.

**Cause.** The dataset kept only its latest zone.

**Fix.** It also keeps the zone that each ingest replaced, and an undo restores it, in any order of undos.

**Also checked.** An undo keeps the schema, the default replica count and the exporter names.

**Cost.** Up to 1,024 zones per dataset in the catalog. An ingest that is older than those, or than the upgrade,
restores nothing.

**Test.** `test_undo_restores_the_time_zone` in `tests/test_retention_answers.py`.

**A replacement lost the zone.** `ingest --replace` without `--timezone` read its files in the dataset's zone, and then undid the ingest that
had set it, so the next ingest read UTC. A replacement now sets the zone that it used.
