# A null `preview` fails the results of its batch

**Found by** the exports tester (a model).

**Symptom.** A job with `"preview": null` succeeds, and `GET /v1/batches/ID/results` then has status 400. In 0.4.0 it has status 200.

**Cause.** `list_result_rows` calls `value("preview", false)`, which throws for null.

**Fix.** `list_result_rows` compares the field with `true`, as the other readers of `preview` do.

**Test.** `test_results_accept_a_null_preview` in `tests/test_result_rows.py`.
