# Merges of late rows exceed the client's 512 MiB and an exporter's cap

**Found by** the clients tester (a model).

**How it shows.** The second night of an incremental export of 14M flows to a bucket, with 200,000 late rows, has a peak RSS of 521-526 MiB.
The first night takes 270 MiB. The test's table, which has more dictionaries, takes 539-585 MiB. The export succeeds.
In one run, exporters with a `memory_bytes` of 512 MiB and a `thread_count` of 4 logged `std::bad_alloc` for merges, whose repeats succeeded.
A later tester saw the same in a directory (CL5): 563-630 MiB in the client, and up to 104 failed merges in an exporter of 256 MiB.

**Cause,** from reading. The pool allowed each task 12 MiB, or 22 MiB in a bucket. A merge holds a row group, its copy in the SDK's response,
the new pages, the dictionaries and an upload part, which take about 28 MiB.

**Fix.** Each task reserves its memory in the pool, and a merge reserves 24 MiB more. That figure is an estimate with a margin, and is not enforced.
The client then peaked at 290 MiB in the directory's case.

**Cost.** A client runs at most 10 merges at a time instead of 32, and 7 instead of 16 in a bucket. The time was not measured. An exporter below 100 MiB runs one, which may not fit.

**Tests.** `tests/test_export_merge_memory.py`. Both failed without the fix.
