# A reordered copy is not related to its original

**Found by** the registry tester (a model).

**Symptom.** Two copies of a stored file, with another first row, are skipped in one ingest. After the file is retracted, a grown
copy loses its first rows with status 0. A reordered copy with the same first row, which grows and is renamed after another file
with that row was stored, is reported as undone, and the advised ingest stores its rows twice. Release 0.4.0 has both symptoms.

**Cause.** `add_skipped_file` records a copy with another first record as a stored version, so `describe_stored_prefix` counts two
duplicates against one retraction. `list_predecessors` omits an original whose samples differ, which leaves no live version.

**Fix.** Only the first copy with another first record stands for the original, and `list_predecessors` keeps each version with the checksum of a
possible prefix. The parts of an original are not ranges of a reordered copy, and a forgotten ingest of it cannot be found from the copy. In both cases
the grown copy lost rows after an undo, and is now refused.

**Cost.** That refusal also applies if nothing was undone. The content key of a grown file has a version, which says so. Before `cluster finalize`, the
copy's later rows are stored as before.

**Test.** `ingest_version_history: one_of_two_reordered_copies_grows_after_a_retraction`, `a_reordered_copy_grows_and_is_rotated`,
`a_reordered_copy_that_grows_is_refused_unless_its_original_is_known_to_be_whole`.
