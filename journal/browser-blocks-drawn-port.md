# Chromium refused a port that a test's cluster had drawn

**Found by** a sanitizer run, which failed with `net::ERR_UNSAFE_PORT`.

**Cause.** The cluster had drawn port 10080, which Chromium blocks.

**Fix.** The tests' browser allows that port. A user whose cluster draws it must pass `--base-port`.
