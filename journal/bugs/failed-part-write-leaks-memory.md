# A failed write to an in-memory part leaks its reservation (RV2)

**Found by** a code review (a model).

**How it showed.** After part writes had failed for a while, a sort whose tasks need all task memory never started.

**Cause.** `PartBuffer::append_bytes` reserved memory before the write, and the destructor released only the bytes written.

**Fix.** A `scope_fail` releases the reservation. `move_to_disk` was checked: if it fails, the destructor still releases the part. There is no cost.

**Test.** `test_failed_part_write_releases_its_memory`.
