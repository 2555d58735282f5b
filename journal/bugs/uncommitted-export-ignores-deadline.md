# Uncommitted export ignores deadline

PC3, found by the core tester (a model).

**Symptom.** A job whose client stopped or hung during the assembly ignored its deadline and a cancellation, and later
published.

**Cause.** The exemption began with the last part's acknowledgement, not with the commit.

**Fix.** Only a committed job is exempt. `charge_retries` keeps its exemption, since no task of a delivered job runs.

**Cost.** A job whose deadline passes during the assembly now aborts. The tests that expected the exemption now expect
the abort, or end the deadline after the commit.

**Test.** tests/test_export_commit.py and tests/test_export_order.py.
