# Starting a worker did not revive it after its disk was replaced

XS9, found by the tester of the storage fixes (a model).

**Symptom.** A running worker's disk was replaced. It was `down`, and `cluster start`, `up` and `restart` only waited for it.

**Cause.** `start` and `up` skipped a process that ran, and `restart` first waited for a healthy cluster.

**Fix.** All three first stop their workers whose disks the leader reports as failed, and start them again. A worker does not restart
itself, because it would then fill the directory beneath an unmounted disk without an operator's decision.

**Cost.** One more status request if a worker is running. Without a leader, the failure is not seen. Under systemd, the unit needs
`systemctl restart`.

**Test.** `tests/test_disk_replacement.py`.
