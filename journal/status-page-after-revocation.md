# The status page keeps its data after a revocation (PA1, PA2)

- **Found by** the status page tester (a model).
- **Symptom.** After its token was revoked, the page stayed, dimmed, and still opened jobs with their results.
- **Cause.** `refreshPage` treated `unauthenticated` as an outage. Handling that code was not enough: the response's `WWW-Authenticate` made Chromium
  wait for a login, so the request timed out and the page reported a silent coordinator.
- **Fix.** The page sends `X-Requested-With`, and the server omits the challenge if such a request has a token. The page then removes all its data and names the cause.
- **Cost.** None.
- **Test.** `test_role_ownership.py::test_the_status_page_removes_its_data_after_a_revocation`. `test_status_page_sign_in.py` types the token into the dialog
  of a browser with a window. With 0.4.0 it shows "This coordinator does not answer".
