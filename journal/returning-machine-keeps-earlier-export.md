# A machine that missed a publication keeps its earlier export (N29, open)

**Found** in the docs. The machine's directory shows the previous files and manifest until `batch repair`. The client's manifest is right.

**Cause.** Only a client knows an export's path, and only while its command runs. A returning exporter has no record of its directories,
and the leader has none of paths.

**State.** A command's [final check](machine-lost-after-its-check.md) also updates a machine that has returned by then. A later return was not
attempted: it needs a stored list of each exporter's directories, and a way to learn their newest `generation`.

**Test.** `a_machine_that_missed_a_publication_drops_its_earlier_export` in `tests/test_export_remedies.py` is expected to fail.
