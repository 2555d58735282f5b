# A killed export with `--addresses text` loses its committed assembly

**Found by** a developer (a model), on reading the exchange.

**Symptom.** A client or exporter was killed just before the exchange. The repeat deleted the committed assembly and exited with status 1, so only a repair could complete the export.

**Cause.** `find_moved_assembly` derived the staging directory's name from the manifest's `format`, but that name also depends on `addresses`. So the moved assembly counted as a replaced version.

**Fix.** Both use `get_encoding_name`.

**Test.** `a_client_that_is_killed_before_the_exchange_keeps_its_assembly` in `tests/test_export_absent_exporters.py`.
