# `cluster status` did not name the foreign files of other hosts

OP26, found by an operations tester (a model).

**Symptom.** In a deployment, `foreign-*/` appeared only in the status on its own host.

**Cause.** The command listed local directories only.

**Fix.** Workers report the directory in their heartbeats, and the command asks coordinators and metadata processes.

**Cost.** One more request per remote control process.

**Test.** `test_status_names_the_foreign_files_of_other_hosts`.
