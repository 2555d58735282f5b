# A failed read of the manifest changes the format of a repair

**Found by** the exports tester (a model).

**Symptom.** The bucket is down for 150 s as `batch repair` starts. The command then replaces the intact CSV export by Parquet, with
status 0. One response with status 403 has the same effect.

**Cause.** `read_published_options` ignores every exception, so the format keeps its default.

**Test.** `open_export_finds: a_failed_read_of_the_manifest_does_not_change_the_format`.

**Open.**
