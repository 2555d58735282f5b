# An incremental round that sent every key was no full shuffle (CO3)

**Found by** the core tester (a model).

**Symptom.** A round of 11 MB for a million records had `is_full_shuffle: false`, so its retries were not charged. A later night's round of 200 bytes could be one.

**Cause.** The flag was set before the step was sliced.

**Fix.** It is set again from the slices. A step that can become a full shuffle has two partitions, so one lost task is not charged a round.

**Test.** `statistics_disk_space: an_incremental_round_is_a_full_shuffle_only_if_it_sends_many_keys`.
