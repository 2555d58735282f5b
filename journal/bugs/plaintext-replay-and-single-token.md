# No promise is broken: plaintext can be replayed, and one token grants all access (K22)

**Recorded by** the transport's author (a model). The brief has one team and asks for no permissions. Deployments use mutual TLS by
default, where a replay is impossible. `--plaintext` is an explicit choice for a trusted network; whoever can record its traffic can also
read the HTTP token, so a server nonce would protect nothing. Every holder of a cluster certificate has the token too, so comparing host
names would exclude nobody. Per-user permissions and revocation would be new features.
