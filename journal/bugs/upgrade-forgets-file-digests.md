# Files that 0.1.0 had ingested were stored again (OP10, NO15)

**Found by** the operations testers (models).

**Symptom.** After an upgrade, a repeated directory without a batch ID was stored twice (OP10). So was a single file
whose rows now convert differently (NO15).

**Cause.** Release 0.1.0 kept one count and checksum per ingest, of the converted records. The leader looked up only
single files.

**Fix.** Digests add up. While a dataset remembers ingests of 0.1.0, the leader also looks up the sum of each prefix of
the files. That recognizes the same files in any order, also when new ones follow them.

**Open until 0.4, which [refuses](../design/file-registry.md#ingests-of-earlier-releases).** Another selection of those files, and a file that converts differently (NO15). No exact fix exists,
since 0.1.0 stored no name, size, hash or boundary of a file, and its default batch ID was random. In each row below, the two ingests
store the same records, yet the later file is a repeat after the first and new after the second. With the 0.1.0 program, their
datasets had equal record counts, segment counts and sizes.

| Ingest under 0.1.0 | Or | Later file |
| --- | --- | --- |
| the files `a,1` and `b,2` | one file with both rows | `a,1` |
| `'=c,3` | `=c,3` | `'=c,3` |

So any rule, also one that searches the stored records or converts as 0.1.0 did, either stores a repeat or refuses new data.
Refusing every ingest without an ID for 35 days would stop plain use.
Release 0.1.0 itself stored every such repeat again. A repeat with its original batch ID is never stored twice.

**Cost.** Up to twice the index lookups for an ingest without an ID into such a dataset.

**Tests.** `test_files_that_were_ingested_together_are_not_stored_again` and
`test_a_file_that_the_first_release_may_have_stored_is_refused`, in `tests/test_upgrade_retention.py`.
