# An export on an exporter's host ignored another host's distributed export (rest of CL15)

**Found by** the developer who added the leases (a model). Both exports wrote to one directory, whichever started first.

**Cause.** A client took only the file lock, and an exporter only a lease in its memory.

**Fix.** With each lease, an exporter holds a shared lock on `_export.lock`, and releases it when the lease ends or expires. It takes
none if that file is the lease owner's, so a repeat in a shared directory does not wait. A client that finds a shared lock waits
for as long as a dead client's lease can last.

**Rejected on paper.** Taking leases for every export would make one without `--distributed` wait for unreachable exporters.

**Cost.** An export on an exporter's host waits up to 11 s for another host's export before it fails. A killed exporter leaves an
empty lock file, which the next export removes.

**Test.** In `tests/test_export_commit.py`, `test_a_client_export_is_refused_in_a_directory_that_another_host_has_leased` and
`test_a_distributed_export_is_refused_while_a_client_on_an_exporters_host_has_the_lock` failed without the fix.
