# A second memory failure within a second ends the leader (VE2)

**Found by** tester of the memory fixes (a model). In 1 of 21 runs with 12 planning clients, a 32 MiB leader restarted, ran out of
memory again after 0.44 s, and stayed down.

**Cause.** A recurrence within 1 s was taken for a cap too small to start, but a leader serves after about 0.15 s.

**Fix.** A leader that has loaded its state always restarts.

**Cost.** None.

**Test.** `test_a_leader_restarts_after_two_memory_failures_in_a_row` in `tests/test_request_memory.py`.
