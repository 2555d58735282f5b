# A collector's `float32` counter was changed (CL3)

**Found by** clients tester (a model). 1073741824 was stored as 1073741800.

**Cause.** The flow mapper reads text, and a float32 was rendered with its shortest digits.

**Fix.** From 2^24 on, an integer field is refused as in any other table, since the float may be rounded. A duration or a kept
`f64` gets the exact value.

**Cost.** Such tables are refused.

**Test.** `test_a_float32_is_exact_or_refused`.
