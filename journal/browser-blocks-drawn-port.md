# Chromium refused a port that a test's cluster had drawn

**Found by** a sanitizer run, which failed with `net::ERR_UNSAFE_PORT`.

**Cause.** Of the ports that a local cluster draws, Chromium blocks 10080. The failed run's port was not recorded.

**Fix.** The tests' browser allows that port. A user whose cluster draws it must pass `--base-port`.
