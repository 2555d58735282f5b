# `run_query` accepts a token file that other users can read (US11)

- **Found by** the usage tester (a model).
- **Symptom.** `run_query` worked with a token or key of mode 0644, which the CLI refuses, and kept using a token that had been replaced.
- **Cause.** `LeaderConnection` read the files once, without a check.
- **Fix.** Each request checks the modes and reads the token. A new token also reloads the certificate and closes the idle connections.
- **Cost.** A few system calls per query.
- **Test.** `test_role_ownership.py::test_run_query_checks_and_rereads_the_credentials`.
