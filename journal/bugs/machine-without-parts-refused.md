# The directory of a machine without parts was refused

VC5, found by the tester of the client fixes (a model).

**Symptom.** An ingest of every machine's directory exited with status 2 if one machine had no part.

**Cause.** `list_directory` refused each directory without a data file.

**Fix.** It accepts one that has an export's manifest, whose parts the other directories must then supply. There is no cost.

**Test.** tests/test_ingest_local_exports.py.
