# Two leads on the round meter

**Found by** the recovery tester (a model), without a script.

**A repeated shuffle escapes its charge.** A shuffle of 240 bytes had 1,152 `retry_bytes` and one charged round. An ended round is now measured by the bytes that its tasks received.
Five failures of the only task of a 344-byte shuffle gave 1,720 `retry_bytes` and five charged rounds. `test_round_size.py` and `test_moved_bytes.py` check that bound.

**Equally slow links isolate healthy workers.** Not reproduced. Six workers in three racks, each with its own link of 5, 15 or 30 Mbit/s and a queue of 100 kB, ran 12 batches of three sorts,
without `link_slow`, a slow machine or a retried byte. With a queue of 30 kB at 10 Mbit/s, a sort of 13 MB took 79 s and one worker was called slow. That queue is below the loopback's offloaded segments of 64 kB, which may be the cause.
The tester's case with a cut-off rack was not repeated. `slow_links: a_sort_finishes_while_all_workers_share_a_slow_link_with_an_unlimited_queue` has one shared link.
