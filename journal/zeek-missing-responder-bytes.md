# A Zeek row without `resp_ip_bytes` counted it as 0

**Symptom.** The flow was stored with the originator's bytes alone, without a note.

**Cause.** The second field of a sum is optional, as nfdump's `out_bytes` is. Zeek writes both counters or neither.

**Fix.** A file that has the field in only some flows is refused, and the error names `--map bytes=orig_ip_bytes`. A file without it in
any flow is a selection of fields, as from `zeek-cut`. It is read as before, with a note.

**Test.** In `tests/test_ingest_sampling.py`: `without_the_responder_bytes`.
