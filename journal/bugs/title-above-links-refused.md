# A title above named links was refused (XC4)

**Found by** the tester of the client fixes (a model). It came from the fix of NL8, and was never released.

**Cause.** Every full row of strings counted as data.

**Fix.** It must also agree with the data in spaces, digits and capitals.

**Cost.** A link above the header that differs from the last sampled row in those traits is again skipped, and counted.

**Test.** `title_above_named_links` in `tests/test_ingest_misreads.py` failed without the fix.

This fix was later replaced: see [../design/lines-above-the-header.md](../design/lines-above-the-header.md).
