# Disk tests failed at random

**Found by** a developer (a model), in repeated runs on a loaded host.

- `fill_disk` failed with `ENOSPC` in 3 of 10 runs of the tests that call it, when a worker took a block between its measurement and its
  write. It now accepts that error if no free space is to remain.
- The strict expected failure `test_a_job_of_unknown_size_is_refused_if_it_cannot_fit[grouped_output]` passed in 2 of 10 runs. It had lost
  its assertions, and its job can just fit. It requires the refusal again.
