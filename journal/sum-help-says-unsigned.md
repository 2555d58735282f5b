# `totals --help` said that sums are unsigned

US16, found by the usage tester (a model).

**Cause.** The text of `--sum` predated signed sums.

**Fix.** It says "Integer columns". There is no cost.

**Test.** `signed_sums: the_help_of_totals_allows_signed_columns`.
