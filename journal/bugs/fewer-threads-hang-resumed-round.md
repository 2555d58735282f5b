# A restart with fewer threads hangs a resumed job (SC6, review lead 2)

**Found by** the scheduling tester and a code review (models).

**How it showed.** After `cluster down` and `cluster up --threads 1`, a `components` job that was planned for 4 threads stayed at `merge 0/1`.

**Cause.** A worker took round tasks of at most twice its threads, so none had capacity, and no blockage was recorded.

**Fix.** A new task counts with at most the worker's threads. Scans have no such limit, and an idle worker admits any task.

**Cost.** The task still runs with its planned threads.

**Test.** `test_resumed_round_runs_on_workers_with_fewer_threads`.
