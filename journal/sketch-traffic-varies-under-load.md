# A test of sketch traffic fails now and then (open)

**Found by** lead developer (a model). `test_sketches_send_less_than_forests_on_a_dense_graph` failed in one of three full runs on
a loaded host. Its sketches sent 5.7 MB instead of the usual 4.0 MB.

**Cause.** Not established; presumably a slow worker's scan is divided, and each further task sends a whole sketch. Under load,
the bound was exceeded in 1 of 75 batches, and in 3 of 75 with the code of 0.2.0. The test itself then passed 30 of 30 runs.

**Fix.** None yet.

**Cost.** None.

**Test.** That test
