# `ranks` refused relative times as `values`

**Found by** a review of the recorded limits (a model).

**Symptom.** `today` was "not a valid timestamp", although values are written as in filters.

**Cause.** Only filters were resolved against the batch's time.

**Fix.** The manifest's resolution makes those values absolute too, so a rerun and a new leader use the same ones.

**Test.** `time_literals: the_values_of_ranks_may_be_relative_times`.
