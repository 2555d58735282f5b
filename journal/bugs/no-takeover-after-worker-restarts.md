# No takeover after workers restart or die (WS1, WS2)

**Found by** tester of the standby's takeover (a model). No standby replaced a leader that most workers could not reach, if those
workers restarted meanwhile or half of all workers were dead.

**Cause.** A standby took the number of workers from those that complained. A restarted worker reports `worker_count=0`, and the
number included dead workers.

**Fix.** While workers complain, a standby reads the leader's worker records from etcd. It takes over if most members complain, or
if more workers complain repeatedly than the leader still reaches. The leader stores the start of an outage after 3 s, instead of
within 60 s. A standby ignores an outage that an earlier leader stored, since a leader corrects those only after it has loaded its state.

**Cost.** A standby reads all worker records once per epoch, and twice a second during complaints. A standby that starts during an
outage counts that worker as live for up to 60 s.

**Test.** `test_takeover_majority.py`: `restarted_workers_cause_a_takeover`, `only_live_workers_count_toward_the_majority`.
