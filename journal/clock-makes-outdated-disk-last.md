# A clock error makes an outdated disk supersede the current one

**Found by** the disk history tester (a model).

**Symptom.** Within one history, each of a worker's two disks is used alone in turn, and the clock was ahead at an earlier start. The worker sets aside the
records of the current disk. After the loss of etcd, `cluster recover` exits 0 without the last ingest. 0.4.0 recovers it.

**Cause.** `find_last_activation` picks the outdated disk by its time. `is_superseded` compares only the last terms, so a continuation of the same history
in a later term counts as another history. Each activation is later than the previous one, so one wrong time stays in effect after the clock is corrected.

**Test.** `disk_histories: a_clock_that_was_ahead_does_not_supersede_the_current_disk`.

**Fix.** The [change](later-disk-replays-abandoned-history.md) that caused it is reverted.
