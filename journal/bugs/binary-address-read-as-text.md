# The address 58.58.49.49 was stored as ::11 (CL20)

**Found by** the clients tester (a model). Its four bytes spell that text.

**Cause.** A binary column was text if all its values were printable and one parsed as an address.

**Fix.** A value of four bytes is no evidence of text. Sixteen bytes that spell an address lie outside the allocated IPv6 space,
so they still are.

**Cost.** None.

**Test.** `printable_address` in `tests/test_ingest_misreads.py` failed without the fix.
