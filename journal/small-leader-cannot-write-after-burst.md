# A small leader cannot write after a burst (WK5, open)

**Found by** tester of the documented limits (a model). After a burst from 32 clients, a 32 MiB leader can be unable to write to
etcd until it is restarted.

**Cause.** From reading: OpenSSL's allocation failure is retried as an outage. The leader does not restart while batches run, and
none can end.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None yet.
