# One entry that could not be examined stopped a follower

**Found by** the tester of the input fixes (a model), with another user's subdirectory of mode 744, and with ESTALE.

**Cause and fix.** The handler of an entry's error asked whether the entry still existed, with a call that threw the same error. That call no longer throws.

**Test.** The case `unsearchable` of `test_a_bad_subdirectory_does_not_stop_the_other_files`.
