# A Zeek JSON file without a kept key is refused (YL5)

**Found by** tester of the clients and connectors (a model). After `--keep service`, one file without that key in its first 256
KiB failed the ingest.

**Cause.** Zeek omits unset keys, as nfdump does, but only Suricata was exempt from the check.

**Fix.** Their JSON is exempt too, and a later record's key is read. Other collectors' files still need the field, or `--set`.

**Cost.** A misspelled column is now a note for these two, not an error.

**Test.** In `tests/test_ingest_mapping.py`: `omit_a_kept_key`.
