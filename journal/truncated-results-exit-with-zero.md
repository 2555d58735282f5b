# Truncated result rows have exit status 0 (CN13, part of N30)

**Found by** the client tester (a model), and in the docs. `batch results` gave 10,000 of a job's rows with status 0. For a `preview`
job it said nothing, nor did `--output -`, `read_results` or the HTTP API's `truncated_jobs`.

**Cause.** Only stored rows were checked, and only for a note.

**Fix.** One check of `is_truncated` names the job and gives status 1. The table is still written, and Python warns.

**Cost.** A script that accepts the first 10,000 rows must accept status 1, or use `limit`.

**Test.** `tests/test_truncated_results.py`, whose truncated cases failed on 0.4.0.
