# `--param` did not fill a key of the batch's `where` (CL8)

**Found by** clients tester (a model). The manifest was refused, since no job reads the dataset `${name}`.

**Cause.** Only values were visited.

**Fix.** Keys are filled too. Two keys that become equal are an error.

**Cost.** None.

**Test.** `test_a_parameter_fills_a_dataset_name_in_the_batch_filter`.
