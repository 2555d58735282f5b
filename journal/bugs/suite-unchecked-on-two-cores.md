# The suite on two cores, and two assumptions, are unchecked (open)

K45, from the review of the recorded bugs (a model). These are missing checks, not observed failures, so they have no expected failure.

- One run of `make test` on two shared cores took 92 minutes, and 2 of 1,290 tests failed: the sketch traffic test, and an expected
  failure that passed. Both causes have been fixed since, but the run has not been repeated.
- `RequiresMountsFor` does not follow a linked data directory. `deploy/install.sh` writes the resolved path, but no check with a
  late or failed mount under real systemd has been recorded.
- `flock` on an NFS directory may be local to one client, so exports from two machines may not exclude each other. Distributed
  exports now hold a [lease](exports-from-two-hosts-mix.md). No run on NFS has been recorded.
