# Tests were skipped silently

K37, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

Tests that need namespaces, seccomp notifications, chromium or a block device were skipped on a host without them.

**Fix.** CI loads `tests/support/forbid_skips.py`, which fails a skipped pytest test. Two unit tests also depend on the host, and
`test_host_requirements.py` reports their `GTEST_SKIP` to pytest. The other three uses of `GTEST_SKIP` depend on a parameter or the build.

**Still skipped.** The third-party collector files, which are not in the repository, and tests that cannot run under a sanitizer.
