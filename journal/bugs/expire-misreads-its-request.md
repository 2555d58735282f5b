# Expiry misread numeric times and ignored unknown fields (NL20)

**Found by** the clients tester (a model).

**Symptom.** `--before 20260106`, or Unix seconds, set a watermark in 1970 with exit status 0. Over HTTP, `"dry_run":
true` removed the records.

**Cause.** The route lacked the check of time notations that filters have, and no dataset route checked field names.

**Fix.** `expire` refuses those notations, and all five dataset routes refuse unknown fields.

**Cost.** None.

**Tests.** `test_expire_refuses_a_number_in_another_notation` and
`test_a_dataset_request_with_an_unknown_field_changes_nothing` in `tests/test_retention_answers.py`.
