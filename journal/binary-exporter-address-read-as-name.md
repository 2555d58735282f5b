# A binary exporter address of printable bytes got another ID (CL1)

**Found by** clients tester (a model). The 4 bytes of 100.64.32.50 in `sampler_address` were hashed as the name `d@ 2`, unless the
batch also had another kind of address. One router had two IDs.

**Cause.** The whole batch was text if all its bytes were printable, and otherwise addresses. The same rule turned names into
hexadecimal beside one non-ASCII name, and hashed an empty value.

**Fix.** Each value is read on its own. Only 4 bytes can be both a name and an address, and the collector's definition of the
field decides. In any other field, a value that can be only one of the two decides, and a batch without one is refused.

**Cost.** A field of `--map`, or Argus's `SrcId`, whose unannotated binary values all have 4 printable bytes is refused.

**Test.** The tests of binary exporters in `test_ingest_typed_values.py`.
