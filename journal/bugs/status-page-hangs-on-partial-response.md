# The status page froze within a response

QL10, found by the clients tester (a model).

**Symptom.** After a partition during a response's body, the page showed its old state without a warning.

**Cause.** The timeout ended with the headers.

**Fix.** It covers the body, and restarts with each chunk.

**Cost.** None.

**Test.** `test_status_page.py`: `a_response_that_stops_within_its_body_gives_a_warning`.
