# A client of 0.4.0 stores a log twice during an upgrade

**Found by** the spool tester (a model).

**Symptom.** Before `cluster finalize`, a new client stores two logs with the same first row. The first grows and is rotated. A
client of 0.4.0 stores it in full with exit status 0, also after the servers went back to 0.4.0.

**Cause.** A displaced version moves only to the numbered list. Release 0.4.0 reads only the sample keys.

**Test.** `open_registry_finds: the_previous_client_recognizes_a_rotated_log_before_finalize`. It is skipped unless
`TERCET_PREVIOUS_BIN` is the CLI of 0.4.0.

**Open.**
