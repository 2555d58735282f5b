# The systemd units

## Method

Three `systemd-nspawn` containers booted a minimal Debian 12 with systemd 252 as process 1, and shared one network namespace
with an address each. Each got the package and its host directory as `docs/reference/deployment.md` says, with two workers and
mutual TLS, and ran `install.sh`. The units have not run on separate machines, or under SELinux.

| Step | Outcome after the fixes |
| --- | --- |
| `systemd-analyze verify` of the three units | No finding |
| The nightly batch on 2M flows, exported to each host's own disk | 400 jobs succeeded |
| `SIGKILL` to a worker, coordinator, supervisor and exporter | All restarted |
| Nine `systemctl restart tercet.target`, one host at a time, during six batches | No job failed, and no result changed |
| Shutdown and boot of all three | The cluster came up by itself, with the same results |
| Decommission a worker, copy the directories, run `install.sh` | Its unit was disabled |
| An invalid configuration | Exit status 2 and no restart |

## What failed at first

- A rolling restart failed 6 of 12 sorts (`export-publication.md`).
- A data directory that was a symbolic link was read-only. Listing it beside `/var/lib/tercet` in `ReadWritePaths` did not
  help, so a unit now lists only its own data directory.
- The guide ran `install.sh` only on changed hosts. On the others the new copy belonged to root, and every process failed
  at its next start.

A unit takes ownership of its data directory as root, so that a replaced disk needs no other step. With the parent owned by
the service user, a link to `/etc` would have given that user the machine, so the parents and the configuration stay with root.
