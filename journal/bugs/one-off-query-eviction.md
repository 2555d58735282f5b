# Many finished queries on a small leader

After 10,000 one-off queries, a leader of 32 MiB refused a batch of 500 jobs that it had run before. A listing of those
queries could also exhaust its memory.

**Admission** now counts only the newest 384 KiB of their summaries, whose clients may not have read the results yet. It
reserves the batch's memory, and then deletes the oldest queries that no longer fit. A batch that its first estimate
refuses deletes nothing.

- Leaving the deletion to the periodic retention pass was rejected: running batches may take three quarters of the memory
  and the queries a third, so the leader would be overcommitted until then.
- With one etcd transaction per query, that batch took 11 s on a loaded host, and the client's 3 s timeout repeated the
  request. With 50 per transaction it took 1.3 to 1.5 s.
- A submission holds the mutex of its ID while it evicts. Two submissions could wait for each other if an ID is reused,
  so eviction skips locked IDs.

**The listing** has pages. Their size follows from the cap, 1,024 batches at 32 MiB, so that a program that asks an
uncapped leader for a long listing still gets it whole. The cursor is the submit time and the ID: an offset would skip
or repeat batches during submissions and deletions, and many batches share a millisecond.
