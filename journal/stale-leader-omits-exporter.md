# After a host was added, a failover left the previous export on it

**Found by** the operations tester (a model).

**Symptom.** A restarted coordinator exported to an added host's local directory. Under another leader, the next export exited with status 0 and left those files.

**Cause.** Each coordinator listed the exporters of the configuration at its own start.

**Fix.** The leader reads its configuration again for each `GET /v1/cluster`.

**Cost.** One file is parsed per status request. A control host that has not received its new directory still omits the exporter.

**Test.** `test_added_exporters.py` failed without the fix.
