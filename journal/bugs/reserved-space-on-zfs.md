# Reserved space reserved nothing on ZFS

**Found by** reading. OpenZFS answers `fallocate` with a sparse file, so shrinking `reserved_space` freed nothing, and a full disk could not
take the commit record of a `dataset drop`.

**Fix.** The file is filled with random bytes; zeros or a repeated block would be compressed or deduplicated. A sparse file of an earlier
version is replaced at the worker's start. A snapshot of the file system still keeps the blocks, as it keeps those of the dropped dataset.

**Test.** `tests/test_reserved_space.py` checks that the file is allocated and incompressible. It was not run on ZFS.
