# With no free block, `dataset drop` hung (ST12)

Found by the storage tester (a model). Other files filled every worker's disk. The drop never returned and freed nothing.

- Cause: files are deleted only after the commit record is stored, and that write needed a free block.
- Fix: each worker keeps a file `reserved_space`, and shrinks it by what a commit record, a checkpoint or a catalog position
  lacks. Preallocating the log alone would not cover a checkpoint, which is a new file.
- Cost: the size of the commit records plus at most 1 MiB per worker.
- Not covered: a writer that takes each released block at once, or root's files within ext4's reserved blocks.
- Test: `test_drop_frees_disks_without_a_free_block` in tests/test_freeing_full_disks.py.
