# The replacement or undo of a dataset's first batch erased its time zone (TC12)

**Found by** the clients tester (a model).

**Symptom.** Later files were shifted, and a rotated log was stored again.

**Cause.** The zone belonged only to the ingests that had passed `--timezone`, and not to those that were read in it.

**Fix.** The leader logs the dataset's zone with an ingest that has none, so the zone lasts while one of those is live. Only the replacement of the first ingest, or of the only one in that zone, can change it. A first version let a later batch inherit that right, and kept only 16 such ingests (SP2, SP7, found by another model).

**Cost.** A dataset with a zone has up to 1,024 zones in the catalog, as it had if each ingest passed the option. The undo of a mistaken zone now needs that of the batches that were read in it.

**Regression (TF4),** found by the ingest tester (a model). Only the ordinal 0 counted as the first ingest, so the zone could not be corrected after a trial ingest was undone, or a second time. The leader now writes a registry key
for each ingest into a dataset without other records, and for the replacement of such an ingest. No stored type changes. An ingest of 0.4.0 has no such key.

**Test.** `test_the_time_zone_outlasts_the_first_batch_if_others_were_read_in_it` and `test_the_replacement_of_the_oldest_live_batch_corrects_the_time_zone` in `tests/test_ingest_replacement.py`. `test_undo_restores_the_time_zone` asserted that the zone is gone while such a batch is live.
