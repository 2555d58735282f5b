# The replacement or undo of a dataset's first batch erased its time zone (TC12)

**Found by** the clients tester (a model).

**Symptom.** Later files were shifted, and a rotated log was stored again.

**Cause.** The zone belonged only to the ingests that had passed `--timezone`, and not to those that were read in it.

**Fix.** The leader logs the dataset's zone with an ingest that has none, so the zone lasts while one of those is live. Only the replacement of the first ingest, or of the only one in that zone, can change it. A first version let a later batch inherit that right, and kept only 16 such ingests (SP2, SP7, found by another model).

**Cost.** A dataset with a zone has up to 1,024 zones in the catalog, as it had if each ingest passed the option. The undo of a mistaken zone now needs that of the batches that were read in it. So does its correction, if the dataset's very first ingest did not set it (TF4, an expected failure in `tests/test_open_spool.py`). The ingest prints a note then. A stored flag for the ingest that set the zone is left to try.

**Test.** `test_the_time_zone_outlasts_the_first_batch_if_others_were_read_in_it` in `tests/test_ingest_replacement.py`. `test_undo_restores_the_time_zone` asserted that the zone is gone while such a batch is live.
