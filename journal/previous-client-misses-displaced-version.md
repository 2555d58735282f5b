# A client of 0.4.0 stores a log twice during an upgrade

**Found by** the spool tester (a model).

**Symptom.** Before `cluster finalize`, a new client stores two logs with the same first row. The first grows and is rotated. A
client of 0.4.0 stores it in full with exit status 0, also after the servers went back to 0.4.0.

**Cause.** A displaced version moves only to the numbered list. Release 0.4.0 reads only the sample keys.

**Fix.** Below feature version 7, a displaced version is also written to its sample key, as 0.4.0 does. That costs one more entry.

**Test.** `ingest_before_finalize: a_displaced_version_has_the_sample_key_of_the_previous_release`.
