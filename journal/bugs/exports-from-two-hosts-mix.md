# Exports from two hosts mix their files

CL15. Found by the client tester (a model).

**Symptom.** Two clients exported to one machine-local path. Both exited with status 0, and one manifest named the other's
file.

**Cause.** Only the client's directory was locked.

**Fix.** A client takes a lease from each exporter and renews it every 2 s. Another client can take it after 10 s of silence,
and the first is then refused. The owner is the client's lock file, so a repeat after a kill does not wait.

**Cost.** Two more requests to each exporter per job, and a wait of up to 11 s after a client on another host has died.

**Test.** `test_export_commit.py`: `an_export_from_another_host_is_refused`,
`a_paused_client_loses_its_directories_to_another_host`.
