# A restart was reported as a damaged output

A fault schedule failed because the leader logged "an output is missing or corrupt". A killed worker had restarted, and
answered a reader with `kNotFound` 5 ms before its first poll. The leader still listed the old process's output, so it
recorded a failed attempt, and placed the stage's later tasks away from that worker.

Parts had two faults of the same kind. The worker served `ReadPartRequest` before it had loaded its saved parts, so it
could deny a part that it held. And an exporter's report of a read that failed during the restart could arrive after the
new session. Unless the retry budget was low, both discarded an intact part, and the second also quarantined its worker.

Options:

- Ignore reports about a suspect producer. Rejected: a machine that loses power closes no connection, so its worker can
  be back before it is suspect.
- Send the producer's incarnation with every source and report. It is exact, but changes four messages.
- Serve nothing before the first session. Rejected: saved outputs would be unreadable for longer.
- Chosen: until its first session, a worker answers `kUnavailable` for an absent output or part. That session lists the
  attempts that it holds, and is queued before any report that follows from a later `kNotFound`.

The leader also ignores reports of unreadable parts for one heartbeat timeout after their worker's restart. The exporter
repeats its report if the part stays unreadable.
