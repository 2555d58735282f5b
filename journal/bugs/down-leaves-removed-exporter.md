# `cluster down` left a removed exporter running (OP25)

- **Found by** the operations tester (a model).
- **Symptom.** On a host without systemd, the exporter that `decommission` had removed kept running, and lost its pid file.
- **Cause.** Only the processes of the current layout were stopped.
- **Fix.** `cluster down` and `cluster up` also stop every process that has a pid file but has left the host. Both work on a host without processes.
- **Cost.** None.
- **Test.** `test_host_removal.py`: `directories_of_removed_hosts_stop_their_processes`.
