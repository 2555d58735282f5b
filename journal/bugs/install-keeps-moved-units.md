# `install.sh` started moved control processes on their old host (NO3)

- **Found by** the second operations tester (a model).
- **Symptom.** After `--move-control`, two etcd members removed each other without end.
- **Cause.** The script enabled every file in `config/` whose ID was anywhere in `cluster.json`, and a copy deletes no file.
- **Fix.** It takes the host's own processes from `cluster.json`. That also covers an exporter's ID that another host reuses.
  Writing a layout deletes obsolete configuration files.
- **Cost.** None.
- **Test.** `test_install_script.py`: `units_of_moved_processes_are_disabled`, with a mock of systemctl.
