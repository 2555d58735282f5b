# A slow index holder failed an ingest of many files (QC5)

Found by the core tester (a model), with one worker that sent at 4 Mbit/s.

- Cause: a commit reads one index page of 32 KiB per file, always from the first holder. Each read beat the peer timeout, but together
  they outlasted the request's, and each repeat began again.
- Fix: a request changes to the next holder after 250 ms of reading, so a slow one gets its share of the time and few pages.
- Cost: a long lookup can now meet a paused holder, and wait for one peer timeout.
- Test: tests/test_slow_storage.py.
