# A refused `table put` kept the leader's memory (LM10)

**Found by** the limits tester (a model).

**Symptom.** Minutes after a refused table of 150 MB, an idle leader of 256 MiB still held 70 MB of it, and refused a query.

**Cause.** A refusal left the received parts in place, and only a later `table put` removed expired uploads.

**Fix.** A failed request discards its upload. While any upload is open, a thread removes those whose client has been silent for 2 minutes.

**Cost.** One thread's stack during an upload of several parts.

**Test.** `test_a_refused_table_leaves_its_memory_to_the_next_one` in `tests/test_server_bounds.py`. The expiry has no test.
