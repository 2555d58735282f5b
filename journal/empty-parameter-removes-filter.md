# An empty `--param` removed a filter

**Found by** clients tester (a model). With `"where": "${filter}"` and an unset shell variable, or with `--where ' '`, the job
read every record and exited with status 0.

**Cause.** Only an empty option was refused, and a blank filter selects everything.

**Fix.** A filter that its parameters make blank is refused, and so is a blank `--where`. A manifest's own empty filter is still
none.

**Cost.** A manifest cannot switch its filter off with an empty parameter.

**Test.** `test_a_filter_that_is_blank_or_an_empty_parameter_is_refused`.
