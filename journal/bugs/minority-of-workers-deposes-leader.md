# A minority of workers deposed a leader (WS3, WS4, WS5)

**Found by** tester of the standby's takeover (a model). After workers were added or removed, a minority that could not reach the
leader caused a takeover.

**Cause.** A standby counted the complaints of removed workers. It took the number of workers from the complaints and from its own
configuration, and both can be outdated.

**Fix.** It uses neither. It [reads the members from etcd](no-takeover-after-worker-restarts.md), and ignores the workers that the
catalog lists as removed.

**Cost.** None beyond that fix.

**Test.** `test_takeover_majority.py`: `removed_workers_cause_no_takeover`, `an_outdated_worker_count_causes_no_takeover`,
`an_outdated_configuration_causes_no_takeover`.
