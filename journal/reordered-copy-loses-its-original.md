# A reordered copy is not related to its original

**Found by** the registry tester (a model).

**Symptom.** Two copies of a stored file, with another first row, are skipped in one ingest. After the file is retracted, a grown
copy loses its first rows with status 0. A reordered copy with the same first row, which grows and is renamed after another file
with that row was stored, is reported as undone, and the advised ingest stores its rows twice. Release 0.4.0 has both symptoms.

**Cause.** `add_skipped_file` records a copy with another first record as a stored version, so `describe_stored_prefix` counts two
duplicates against one retraction. `list_predecessors` omits an original whose samples differ, which leaves no live version.

**Fix.** Open. Proposed: do not count skipped files as duplicates, and have `list_predecessors` keep each version with the
checksum of a possible prefix.

**Test.** `open_registry_finds: one_of_two_reordered_copies_grows_after_a_retraction`, `a_reordered_copy_grows_and_is_rotated`.
