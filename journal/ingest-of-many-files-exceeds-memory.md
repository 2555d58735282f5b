# An ingest of very many files took over 512 MiB (CL25)

**Found by** the clients tester (a model), whose script for an earlier fix failed again. 144,000 files took 520 MiB, and 680 MiB with paths of 80 bytes.

**Causes.** The listing kept each path with its components, and the reader's heaps stayed resident. The commit's entries were copied when their
array grew, and its whole message of 130 MB was encoded before its compression.

**Failed attempt.** An uninitialized buffer for the compressed frame saved 50 MiB, which sufficed only with 4 threads and short paths.

**Fix.** The listing keeps strings, the heaps are trimmed, the array is reserved, and an upload request is compressed while it is encoded.

**Cost.** Each upload request is encoded twice, since its frame starts with its size. The memory still grows by about 3 KiB per file.

**Still open.** With 16 threads, the peak is 500 MiB for paths of 80 bytes, and 543 MiB for about 100.

**Test.** `tests/test_ingest_many_files.py` is an expected failure.
