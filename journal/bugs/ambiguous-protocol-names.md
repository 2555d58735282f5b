# Ambiguous protocol names were stored as the lower number (K19)

**Found by** the author of the collector conversions (a model). nfdump prints `IDPR` for 35 and 38. Argus prints `merit-inp` for
32 and 51, and `rsvp` for 46 and 134.

**Cause.** The file does not hold the number, and the reader guessed without saying so.

**Fix.** In those collectors' files, these names count as an unidentified protocol: 0, with the existing note. Refusing a whole
day's file for one such row was rejected, since the user may be unable to write it again.

**Cost.** Argus rows that really are RSVP are no longer 46. `--retract` does not cancel such a row that 0.2.0 stored.

**Test.** `ambiguous_protocol_name` in `tests/test_ingest_misreads.py` failed without the fix.
