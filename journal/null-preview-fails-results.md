# A null `preview` fails the results of its batch

**Found by** the exports tester (a model).

**Symptom.** A job with `"preview": null` succeeds, and `GET /v1/batches/ID/results` then has status 400. In 0.4.0 it has status 200.

**Cause.** `list_result_rows` calls `value("preview", false)`, which throws for null.

**Test.** `open_export_finds: results_accept_a_null_preview`.

**Open.**
