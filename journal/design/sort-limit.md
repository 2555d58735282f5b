# A sort's first rows under retractions

**Problem.** A local top-N is wrong with `net`: the retraction of a worker's best record can be on another worker.

**Options.** Only the last two were built.

| Option | Why not, or cost |
| --- | --- |
| Sort everything and read one part | Two rounds, a full shuffle and stored output for ten rows |
| Send the top N and all retractions | With 5% retractions, 5% of the dataset goes to one task |
| Hash all records, net them, merge each task's top N | Always exact, but a full shuffle. It is the fallback. |
| Candidates with thresholds | One round |

Each scan thread keeps the net count of every record up to its threshold, which only falls. Up to the lowest threshold of all threads, the
sum of those counts is exact. If N records survive there, the answer is complete. A retraction removes at most two candidates, so N + 2R candidates
always suffice for R retractions. Beyond 3N + 1,024 the plan reserves two more rounds for the fallback. In `tests/test_sort_limit.py`, 10% random retractions
never needed it, and retracting the extreme third at each end did.

**Consequences.**
- `"on_unmatched": "fail"` can check only the returned range. Checking all retractions is the full shuffle.
- A descending rank counts all smaller records, so it always takes the fallback.
- The fallback has no key windows and reserves no scratch space, since reserving a shuffle for every top ten would queue them behind the nightly.
- The latest rows by time are the worst case: every block beats the threshold. Selecting within the block first bounds the copies to N per block.
  At 10M flows that query took 41 to 48 ms, against DuckDB's 11 to 19 (see query-latency.md). The scan now starts with the newest segment, and skips blocks by their bounds.
