# A replaced machine started while the coordinators were busy (QO6)

**Found by** an operations tester (a model). Under `Restart=always`, some of its starts displaced the replacement's processes.

**Cause.** A coordinator runs one probe at a time, and a refused probe counted as passed.

**Fix.** A busy coordinator returns the IP address at which the host last answered. A process on another machine repeats its probe.

**Rejected on paper.** Repeating every refused probe would start a large cluster's processes one after another, each behind a lookup.

**Not covered.** A coordinator stores no translated IP address, and a probe that times out still counts as passed.

**Test.** `test_named_hosts.py`: `a_replaced_host_does_not_start_while_the_coordinators_probe_others` failed without the fix.
