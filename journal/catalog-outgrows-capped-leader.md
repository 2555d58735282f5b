# The catalog outgrew a capped leader (N32)

**Found by** the tester of the memory fixes (a model).

**Symptom.** Under `--coordinator-memory 32MiB`, 64 small ingests into a dataset of 400 columns ended the leader, which could not start again.

**Cause.** A dataset keeps up to 64 partitions of statistics, with 512 bytes per column each. An ingest was checked only for its files.
A checkpoint needs the catalog several times over, and its buffer grew by doubling.

**Fix.** The log refuses an ingest or an added column if five times the catalog's estimated size exceeds the usable memory, and names a cap.
No other change is checked, so a drop always works. The estimate depends only on the catalog, not on the heap, so the result is the same after a restart.
A checkpoint reserves its buffer from the same estimate.

**Cost.** 32 MiB holds 4.4 MiB of catalog. A catalog that is already larger takes no ingest until the cap is raised or a dataset is dropped.
A capped leader visits every dataset at each commit.

**Not covered.** Stored output and the file registry's writes are not checked.

**Test.** `tests/test_catalog_memory.py`.
