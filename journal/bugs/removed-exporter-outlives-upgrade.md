# A removed exporter of 0.2.0 outlives the upgrade (WF5)

**Found by** tester of the last fixes (a model). Without systemd, adding a worker to a host that had lost its last one under 0.2.0
failed with "Address already in use".

**Cause.** 0.2.0's `cluster down` deleted the exporter's pid file and left it running. This version does not.

**Fix.** None is possible in 0.2.0, so the upgrade steps say to end the process.

**Cost.** None.

**Test.** None: it needs the programs of 0.2.0.
