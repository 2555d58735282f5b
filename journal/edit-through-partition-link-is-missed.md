# An edit is missed if a file was stored through a link to a partition directory (open)

**Found by** the clients tester (a model).

**Symptom.** `current` is a symbolic link to `site=a`. A file is stored through the link, its first row is corrected, and `site=a` is ingested. The unchanged rows are stored twice.

**Cause.** The registry's key of a path has the partition values of the path that was named, so the file has two keys.

**Failed attempt** (d9bcffb5). A path without partition values took those of its target, which passed the test. But the keys of files that were already stored through such a link changed, so an edit was then missed
through the same link, which is the more common use. It was reverted. Looking up both keys is left to try.

**Test.** `test_an_edit_is_noticed_through_a_link_to_a_partition_directory` in `tests/test_open_spool.py`, an expected failure.
