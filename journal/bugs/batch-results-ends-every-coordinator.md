# `batch results` ended every coordinator

CL7, found by the clients tester (a model). The table of one `ranks` job with 10,000 values exhausted 8 GiB, and the
client repeated the request on each successor.

**Cause.** The leader built a tree in which each row had a copy of the job's 80 KB of fields.

**Fix.** The command reads each job's fields and result once (`compact=1`) and builds the table itself. For other HTTP
clients the leader computes the size first, and answers 507 above 1 GiB or its free memory.

**Cost.** The table itself still repeats the fields, and the command holds it in memory.

**Test.** `test_results_with_long_parameters_fit_a_small_cap` in `tests/test_leader_limits.py`.
