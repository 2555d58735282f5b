# An integer option with a leading zero was octal (CL7)

**Found by** clients tester (a model). `--skip-lines 010` skipped 8 lines.

**Cause.** CLI11 converts integers with base 0.

**Fix.** Every integer option of every command loses its leading zeros first.

**Cost.** None.

**Test.** `test_an_integer_option_with_a_leading_zero_is_decimal`.
