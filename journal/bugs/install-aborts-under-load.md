# `install.sh` aborted on a host that ran jobs (NO4)

- **Found by** the second operations tester (a model).
- **Symptom.** 3 of 30 runs exited 1 before any unit was enabled.
- **Cause.** `chown -R` fails if a worker deletes a file meanwhile.
- **Fix.** That one error is ignored; any other still ends the script.
- **Cost.** None.
- **Test.** `test_install_script.py`: `files_may_be_deleted_during_the_installation`.
