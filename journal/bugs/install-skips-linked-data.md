# `install.sh` skipped the files behind a link in `data/` (NO13)

- **Found by** the second operations tester (a model).
- **Symptom.** After a restore as root, workers exited with "identity: Permission denied".
- **Cause.** `chown -R` follows no link.
- **Fix.** The entries of `data/`, which only root can change, are resolved first. Links below them are still not followed.
- **Cost.** None.
- **Test.** `test_install_script.py`: `files_behind_a_data_link_get_their_owner`.
