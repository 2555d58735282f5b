# Three small misreads of text

Leads of the clients tester (a model). Each had exit status 0. The tests are cases of `test_ingest_dialects.py`.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| An LLDP capture with CR line endings had no records. | It was split only at LF. It is now split at CR if it has no LF. | `lldp_with_carriage_returns` |
| A headerless first record `sep=x,1` was dropped. | Any such prefix counted as Excel's line, which now has at most one further character. | `record_like_a_separator_line` |
| `action=disconnect` was a live link. | The word was not a known state. Such a file now needs `--map sign=action`. | `state_disconnect` |
