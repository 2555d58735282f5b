# `ingest` took one machine's directory for the whole export (NL2)

**Found by** the second client tester (a model). It stored about 200,000 of 602,000 records, with exit status 0.

**Cause.** Each manifest was checked alone, so the check had to excuse the parts of other machines.

**Fix.** `ExportCheck` takes together all directories with one `export_id` and format. A part that a manifest locates within a
named directory must be in one of them. That also refuses two directories of three, the client's directory beside other files, and
a part that two machines have, as after a repair. Named part files are ingested as before.

**Cost.** A script that ingests each machine's directory separately must name `DIR/part-*`.

**Test.** `tests/test_ingest_local_exports.py`, whose three tests of refusals failed without the fix. It replaces the original
script, which stops at a precondition now that the manifest names the client's machine.
