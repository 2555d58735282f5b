# Roles, capabilities and the audit log

**Problem.** One secret opened every listener, so the status page's password could drop a dataset, and nothing logged it. Clients call workers and
exporters directly, and etcd accepts any certificate of the cluster's authority, so a check in HTTP alone would have changed nothing.

## Tokens

A token is signed with the cluster's token, and the catalog keeps only its ID. Hashes of random tokens in the catalog would have made every worker
fetch a secret before it could answer a greeting. The catalog is a list of valid IDs, not of revoked ones, so a history that lacks a token refuses it.
Creation and revocation advance the sequence, as a stored table does. Otherwise the rollback checks, which compare sequences, would give up a revocation silently.

## Revocation within 10 s

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Capabilities that expire after 8 s | A worker whose clock is 8 s off refuses all of them, and a slow link or a failover outlasts one. |
| A list of revoked tokens in each heartbeat | Exporters and supervisors send no heartbeats. |
| Each request waits for the leader | It blocks one of a small worker's two handler threads while the leader is paused. |
| A process asks the leader in the background, and trusts the answer for 7 s | Chosen. Without an answer it returns `token_unconfirmed` at once, and the client waits, as it does for the API. |

The leader's answer includes its time, so no two clocks need to agree. A capability younger than 7 s counts as an answer, so the first write to each of
1,000 workers does not wait for the leader. Until its first answer a process measures that age on its own clock. If that clock is slow, the process can accept
a revoked token's old capability for the milliseconds until the answer arrives, or for 14 s if it reaches no leader.

A capability names one part, not one job, because a worker does not know which job a stored segment belongs to.

## etcd

A second authority for clients would have to be copied to every host of an existing cluster, followed by a restart. A private extended key usage
would make browsers hide the certificate. A role's certificate instead has the critical extension `nsCertType`, which OpenSSL and NSS implement and Go does not,
so RFC 5280 obliges etcd to refuse it. `tests/test_permissions.py` checks both etcd ports, and so fails if a later etcd accepts it. Without TLS, a role has no certificate.

## Cost

The 400 nightly jobs ran with `--output` on 2 million flows and 4 workers without TLS, alternately with the cluster's token and a `read` token on one build.
The oracle checked every run. The host was overloaded, so the wall times say little.

| Median (range) of 40 pairs | Cluster's token | `read` token | Geometric mean of the ratios, with two standard errors |
| --- | --- | --- | --- |
| CPU seconds of all processes | 6.92 (5.81 to 11.54) | 6.92 (5.54 to 10.29) | 0.98 ± 0.04 |
| Wall seconds | 3.30 (1.89 to 7.57) | 3.59 (1.79 to 9.18) | 1.00 ± 0.09 |

An earlier series of 8 pairs gave CPU medians of 6.45 and 6.63 s, which was too few to resolve 2%. A worker without TLS loads OpenSSL at its first role token,
which adds 0.5 MiB toward its cap and 4.7 MiB of resident memory, mostly shared. A revocation reached two workers and a supervisor in 1.1 s.
