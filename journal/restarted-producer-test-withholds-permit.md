# The test of a restarted producer blocked its own reader

**Found by** CI, once, on a loaded host. No logs remain.

**Symptom.** The test waited 120 s for "has no output here" in the log of `worker-0`.

**Cause.** The test was wrong in two ways. Each gives this symptom when forced, so it is unknown which one CI met.

- A task of a full shuffle reads nothing before its input permit, which the scheduler sends after a checkpoint in etcd. The test blocked the
  reader at the start of its task, and then blocked the scheduler, usually just after the permit had left. With `round.before_checkpoint`
  set to `sleep 300`, the scheduler is blocked first, and the reader never fetches.
- The test assumed that `worker-1` has a scan output. If its heartbeat is late when the scan is placed, it gets no unit. A pause of 3 s
  shows that. The same pause of `worker-0` leaves it without a reader, and an earlier wait times out.

**Failed attempt.** An earlier change set `scan.skip_rebalancing`. That keeps a worker's units, but gives none to a suspect worker.

**Fix.** The test blocks the reader after its permit and before its first fetch, and calls `ignore_host_stalls` before the ingest. Its
assertions and timeouts are unchanged. It passes with a checkpoint delay of 2 s, and with pauses of 3 to 10 s of either worker or the
leader. It still fails with a worker that answers `kNotFound` before its first session.

**Test.** `restarted_producer: a_fetch_before_the_first_session_of_a_restarted_worker_reports_no_damage`
