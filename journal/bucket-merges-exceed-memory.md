# Merges of late rows in a bucket exceed the client's 512 MiB (Open)

**Found by** the clients tester (a model).

**How it shows.** The second night of an incremental export of 14M flows to a bucket, with 200,000 late rows, has a peak RSS of 521-526 MiB.
The first night takes 270 MiB. The test's table, which has more dictionaries, takes 539-585 MiB. The export succeeds.
In one run, exporters with a `memory_bytes` of 512 MiB and a `thread_count` of 4 logged `std::bad_alloc` for merges, whose repeats succeeded.

**Cause,** from reading. `choose_upload_thread_count` allows each task 22 MiB. A merge holds a row group, its copy in the SDK's response,
the new pages, the dictionaries and an upload part, which take about 28 MiB.

**Test.** `test_merges_in_a_bucket_keep_the_client_under_512_mib` in `tests/test_open_client_finds.py` is an expected failure. It is not
strict, since the peak depends on how the merges overlap.
