# Credentials that others could read were accepted

OP18, found by an operations tester (a model).

**Symptom.** `token` and `key.pem` passed with mode 0640, and `authority-key.pem` with any mode.

**Cause.** The check allowed group read access, and was not applied to the authority's key.

**Fix.** All three must be accessible to their owner only, when credentials are loaded; the token and the authority's
key also when a certificate is issued.

**Cost.** Users who shared credentials through a group need a copy each.

**Tests.** `test_a_group_readable_credential_is_refused`,
`test_init_issues_no_certificate_with_a_readable_authority_key`.
