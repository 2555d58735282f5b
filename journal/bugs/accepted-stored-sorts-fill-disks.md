# Accepted stored sorts fill the disks (VJ3)

Found by a jobs tester (a model). Two unfiltered stored sorts of 500,000 flows were accepted with 20 MB free on each of three
workers, and the second aborted with `No space left on device`.

- Cause: the planner reserves two copies of each output, 24.5 MiB here, which covers the outputs of 11.7 and 11.5 MB. But three
  copies are stored, 23.3 MB per worker. Judging by the sizes, the first sort's third copy takes the second sort's space.
- A second cause, [fixed later](../design/size-probes.md): the output's size is estimated from the input's. An input of 1.7 MB with long runs of equal values became
  43 MB when sorted by a random key.
- Considered, not implemented: reserving three copies, or the uncompressed size, would refuse sorts that fit.
- Fix of the first cause: third copies of job output get a budget, the free space less the pending output and the largest shuffle of the
  running sorts. It is set at each such submission and every 2 s. A copy that replaces one on a down or draining worker is exempt.
- Cost: on such disks, a stored output has two copies until some seconds after those sorts end, and `cluster wait` waits for that.
- Failed attempt for the second cause: checking every sort after its sample, as filtered sorts are. It estimated 97.4 MiB for the sort that
  cannot fit 11.4 MiB, but also 93.7 MiB for `test_a_sort_whose_output_compresses_better_than_its_sample_is_accepted`, which fits. The sample has
  one row of every 64, so it cannot show shorter runs of equal values.
- Tests: tests/test_stored_sort_space.py has `test_the_third_copy_of_another_output_leaves_space_for_an_accepted_sort`, which failed in
  2 of 3 runs without the fix, and an expected failure for the second cause.
