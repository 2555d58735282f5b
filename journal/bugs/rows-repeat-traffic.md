# Interim rows were added to final ones

**Symptom.** Zeek's `conn_long` rows have the fields of `conn` and the running counters of an open connection: 19,000 bytes for 10,000.

**The same kind elsewhere.** Zeek's `open_conn` package; a Cisco ASA, whose `DELETE` event has the total of its `UPDATE` events (nfdump
issue 116); and Suricata's `flow` and `netflow` events in separate files of one ingest. Azure's continuing tuples and Argus's status
records are taken to be deltas; no real exporter was run.

**Fix.** A row has a type: its log or event. Known interim types are skipped. A type that may or may not repeat traffic is refused, naming
`--store-type` and `--skip-type`.

**Rejected.** Skipping every log but `conn` loses all traffic of a site that renames or splits it. Skipping `UPDATE` is right only for a
firewall that repeats the total. Skipping by file name trusts a name that a user may have chosen, so that only refuses.

**Pitfall.** Names are compared without punctuation, so `_path` matches the `path` of `smb_files` or of a log shipper. Hence `select_exact_field`.

**Still undetected.** Rows that do not name their type, and repeats across ingests. Finding a repeated `uid` needs memory for every connection.

**Tests.** `conn` and `need_an_option` in `tests/test_ingest_collectors.py`.
