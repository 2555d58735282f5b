# Only an extension keeps a role's certificate out of etcd (N48)

**Found by** a review of the recorded limits (a model).

**Disproved for the released programs.** It needs an etcd that implements `nsCertType`. The supervisor runs only the `etcd` beside its own program, with a replaced environment and `client-cert-auth` on both ports.
`environment.yml` pins that to 3.4.16, and the tests run the same file. So no setting selects another etcd, and a new pin that accepts the certificate fails the test.

**Not changed.** Whoever replaces that file also has the host's key. [Roles](roles.md) has the reasons against a second authority.

**Test.** `permissions: a_directory_gives_no_access_to_etcd`, for each role and both ports, with the cluster's certificate as the control.
