# The flush of connection samples exhausted a capped leader

**Found by** the clients tester (a model).

**Symptom.** With `--coordinator-memory 32MiB` and over 1,000 days of Zeek logs, each flush of the ingest index failed with `std::bad_alloc`, and ingests were refused.

**Cause.** A page holds only seven samples, and a file gets more pages until none overflows. It was several times as large as its entries, by which a shard was divided.

**Fix.** A large entry counts eight times its size when a shard is divided.

**Cost.** Such a dataset has more and smaller shards.

**Test.** `test_an_index_file_of_samples_stays_near_the_size_of_a_shard` in `tests/test_ingest_repeated_traffic.py`.
