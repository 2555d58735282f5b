# Another time in a goflow2 file is stored as 1970 (YL2)

**Found by** tester of the clients and connectors (a model). A log shipper's `date` in seconds was read as nanoseconds.

**Cause.** The format's time unit applied to every field.

**Fix.** It applies to the collector's start and end fields. Other times get their unit from their magnitude, as with other
collectors.

**Cost.** Such a file gives other records than in 0.3.0.

**Test.** In `tests/test_ingest_mapping.py`: `times_of_goflow2_itself`.
