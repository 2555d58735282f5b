# Hosts with IPv6-only names listened on IPv4

NO5, found by an operations tester (a model).

**Symptom.** With Debian's `127.0.1.1 NAME` line, every connection between hosts was refused.

**Cause.** The wildcard listener took its family from the host's own lookup.

**Fix.** A named host listens on both families, if the kernel has IPv6. etcd's wildcard already did.

**Test.** `test_hosts_with_only_ipv6_names_form_a_cluster`.
