# The status page did not mark a batch's time left as outdated

**Found by** a tester of the status page (a model). It looked current while the coordinator was down.

**Cause.** The title was in no section.

**Fix.** It belongs to the batches' section.

**Cost.** None.

**Test.** `test_the_title_of_a_batch_is_outdated_without_a_coordinator`.
