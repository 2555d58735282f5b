# A wrong name entry ended a healthy worker (XS6)

**Found by** the storage tester (a model). [The check for replaced hosts](replaced-host-displaces-replacement.md) caused it.

**Symptom.** A host's name briefly resolved to another host of the cluster, and its worker exited with "this machine has been replaced".

**Cause.** Any process that answered at the address counted as the replacement.

**Fix.** The probe names a process ID, and only a process with that ID answers with its instance. All roles share the probe.

**Cost.** None.

**Test.** `test_a_name_that_leads_to_another_host_stops_no_process`.
