# Congested links can abort a recomputation (open)

**Found by** lead developer (a model), with the script of H6. With 200 kbit/s for all links between workers, the job aborted with
"no progress for stall_timeout_seconds=60: worker-2 cannot reach worker-0" in two of three runs on a loaded host, and in the one
run of 0.3.0.

**Cause.** Not determined. It is not the [exporter's timer](export-fails-during-recomputation.md), which H6 reported.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
