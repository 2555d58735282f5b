# A committed `--replace` reports "nothing is stored" after a drop (open)

**Found by** the core tester (a model).

**Symptom.** The replacement commits, and `dataset drop` follows at once. The ingest exits with status 2, although a job between the two has its records.

**Cause.** The leader finds a commit's receipt by its batch ID, and the drop has cleared the index.

**Left to try.** The leader could keep the receipt with the upload until the client has it.

**Test.** `test_a_replacement_that_precedes_a_drop_gets_its_receipt` in `tests/test_open_spool.py`, an expected failure.
