# An exporter number written as `7.0` was hashed (CL2)

**Found by** clients tester (a model). A collector's file that passed through pandas got `exporter_id` 736964637 instead of 7, and
a float NaN got a hash instead of 0.

**Cause.** Only plain digits counted as a number.

**Fix.** A whole number with a decimal mark or a signed exponent is parsed like any other integer field. `1E5` stays a name, since
MAC addresses have that form. The NaN of a float array is a missing value; the text `nan` stays a name.

**Cost.** An exporter that is named `7.0` has the ID of 7, and `7.000` is refused as a possible thousands separator.

**Test.** `test_an_exporter_number_has_one_id_in_every_spelling`, `test_a_nan_exporter_is_missing`.
