# An ingest of wide Parquet rows exceeds 512 MiB (YL6)

**Found by** tester of the clients and connectors (a model). Four 960-byte strings took over 700 MiB with 16 threads. Twelve
random integers took 589 MiB, and flows with random IPv6 addresses 545 MiB.

**Cause.** Open and pending segments could take over 320 MiB, and every thread's heap kept the pages that it had freed.

**Fix.** Large buffers are unmapped when freed, and if the first file is Parquet, the threads share four heaps. Open segments get
192 MiB for flows and 128 MiB for other records. Records above 256 bytes get 96 MiB and 6 threads. Smaller open segments alone
left the integers at 606 MiB. One mmap threshold for all formats failed too: 768 KiB left the flows at 557 MiB, and 300 KiB made
CSV three times as slow.

**Cost.** Wide records use fewer threads, and data that compresses badly gets smaller segments. On a loaded host, the lower
threshold made Parquet flows 5% to 25% slower, and Parquet strings up to 3.6 times as slow.

**Test.** In `tests/test_ingest.py`: `memory_does_not_follow_the_string_length`.
