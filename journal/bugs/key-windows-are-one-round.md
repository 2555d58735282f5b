# A sort's key windows are one round

The last part of K13. No promise is broken.

The brief defines a round as one full shuffle. Key windows partition the key space with the splitters of round 1, so each selected
record is in one window and crosses the exchange once. All windows together move the bytes of one shuffle.

They also add no dependent step. No window's routing depends on another's result, and their number is fixed when the first opens;
`PlanRun::track_stage` rejects a further one. They could run at once, and run in turn only to bound scratch space.

Each window scans the local replicas again. That costs time but no shuffle traffic, and `plan` and the report show `window_count`.
Retries in all windows are charged against their total size.

`test_sort.py` checks that a sort in windows uses two rounds and one full shuffle.
