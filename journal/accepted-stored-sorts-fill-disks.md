# Accepted stored sorts fill the disks (VJ3, open)

Found by a jobs tester (a model). Two unfiltered stored sorts of 500,000 flows were accepted with 20 MB free on each of three
workers, and the second aborted with `No space left on device`.

- Cause: the planner reserves two copies of each output, 24.5 MiB here, which covers the outputs of 11.7 and 11.5 MB. But three
  copies are stored, 23.3 MB per worker. Judging by the sizes, the first sort's third copy takes the second sort's space.
- A second cause: the output's size is estimated from the input's. An input of 1.7 MB with long runs of equal values became
  43 MB when sorted by a random key.
- Considered, not implemented: reserving three copies, or the uncompressed size, would refuse sorts that fit. Third copies
  would have to wait for the reserved output of running sorts, and for their shuffles. The repair planner knows neither.
- Failed attempt for the second cause: checking every sort after its sample, as filtered sorts are. It estimated 97.4 MiB for the sort that
  cannot fit 11.4 MiB, but also 93.7 MiB for `test_a_sort_whose_output_compresses_better_than_its_sample_is_accepted`, which fits. The sample has
  one row of every 64, so it cannot show shorter runs of equal values.
- Tests: tests/test_stored_sort_space.py has an expected failure for each cause. The first showed in 11 of 15 runs.
