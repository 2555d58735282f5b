# The status page searched only the newest batches

**Found by** a tester of the status page (a model). An older batch was not found, nor one after a trailing space.

**Cause.** The page filtered the 200 listed batches by the exact text.

**Fix.** The leader filters, with the parameter `search`, and the page trims the text.

**Cost.** None.

**Test.** `test_the_search_finds_a_batch`.
