# A file or socket took a closed standard descriptor

Found by the clients tester (a model). With stderr closed, `ingest` and `sort --output` exited with status 2.

- Cause: the kernel gives the lowest free descriptor to the next file or socket, which then receives the program's diagnostics. A worker
  that started with all three closed had its data directory as stdin and an eventfd as stderr.
- Fix: the clients, the exporter and the servers first open /dev/null for each closed one. It is write-only, so a closed stdin is not an
  empty input. etcd inherits its supervisor's descriptors, and `cluster up` already set all three.
- Cost: output to a closed stdout is discarded without an error.
- Tests: tests/test_standard_descriptors.py.
