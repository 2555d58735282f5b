# A slow clock extends a revoked token's capability (N46)

- **Found by** an earlier review, and recorded as a known issue.
- **Symptom.** A worker with a slow clock that reached no leader accepted a revoked token's capability for more than the documented 10 s.
- **Cause.** Until the leader's first answer, the worker measured a capability's age on its own wall clock, and it accepted ages from -7 s to 7 s.
- **Fix.** A capability counts as a confirmation only once the process knows the leader's clock, and from an age of -1 s. The offset is
  measured from the start of the request, so that a delayed answer cannot lower an age.
- **Not changed.** As documented, a revocation cancels no running batch and no response that has begun.
- **Cost.** The first request with a role token to each process is repeated after that process has asked the leader.
- **Test.** `test_role_ownership.py::test_a_slow_clock_does_not_extend_a_revoked_tokens_capability`.
