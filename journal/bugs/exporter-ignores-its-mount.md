# An exporter's unit did not require its mount (review lead 12)

- **Found by** the code reviewer (a model), by reading.
- **Symptom.** Parts could be written beneath a mount point that had failed. It was not reproduced under real systemd.
- **Cause.** `install.sh` wrote `RequiresMountsFor` only for servers.
- **Fix.** Every unit gets the drop-in, an exporter's for its resolved export root.
- **Cost.** An exporter does not start while that mount fails.
- **Test.** `test_install_script.py`: `exporter_requires_the_mount_of_its_root` checks the drop-in.
