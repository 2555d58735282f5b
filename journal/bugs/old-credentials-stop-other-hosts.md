# One host with old credentials stopped the others (PO2)

**Found by** operations tester (a model). After a rotation that missed one host, `cluster up` failed on every other host and
stopped its processes, and `cluster status` printed no table.

**Cause.** A rejection by any one process was taken to mean that the caller's credentials were wrong.

**Fix.** They count as wrong only if most coordinators, or all running processes, reject them. Otherwise the status shows the
rejection as that process's detail.

**Failed attempt.** Counting only coordinators hid a wrong token while all of them were down.

**Cost.** None.

**Test.** `test_a_host_with_old_credentials_stops_no_other_host` in `tests/test_partial_start.py`.
