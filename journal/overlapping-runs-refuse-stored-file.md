# Overlapping runs refuse a file as a longer copy of itself (HI5)

**Found by** a history tester (a model).

**Symptom.** Exit status 2 for an unchanged file.

**Cause.** Another run committed between the lookup of the content and that of the versions.

**Fix.** The content is looked up last.

**Cost.** None.

**Test.** `test_another_ingest_stores_the_file_between_two_lookups` in `tests/test_ingest_file_rules.py`.
