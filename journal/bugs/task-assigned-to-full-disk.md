# A task went to a disk that was known to be full

SC13, found by the scheduling tester (a model).

**Symptom.** A stored sort with one part and `rounds: 2` aborted because one of four disks was under 2% free.

**Cause.** Placement ignored free space, and the task checked it only after it had read its input.

**Fix.** A worker with a full disk gets no task with a stored part while another can take it, and is avoided for other round tasks.
The task also checks the space before it reads, since a heartbeat can be old.

**Cost.** One `statvfs` per stored part.

**Test.** `retry_charges: stored_parts_avoid_full_disks`.
