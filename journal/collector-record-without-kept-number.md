# A collector's JSON record without a kept key stored 0 (part of N30)

**Found by** a review of the recorded limits (a model). Of three goflow2 records, one lacked the key of `--keep n`, and was stored with 0.

**Cause.** An absent key was unset for every collector. That is the notation of Zeek, nfdump, Suricata and Google Cloud, like `-` in Zeek's TSV.
goflow2 and pmacct write zeros, so their record may have lost any value. A converter that omits zeros gives the same bytes.

**Fix.** For these collectors, the record is refused, and the error names `--optional COLUMN`. An absent string stays empty, which invents no value.

**Cost.** A log that omits zeros needs the option in each ingest.

**Test.** `without_a_kept_number` in `tests/test_ingest_readings.py`.
