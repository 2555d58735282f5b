# The RPC transport

## Problem

A shuffle among 1,000 workers has a million pairs, and a worker of 32 MiB can give its network about 2 MiB. So
connections are short-lived, their set-up must be cheap, and a server must shed connections without breaking calls.

## Decisions

**Authentication without a round trip.** A server challenge would stop replays, but `start_call` would then wait for the
server to be scheduled, which defeats prefetching on an oversubscribed host. The client picks the nonce instead, and
signs each request, so a recorded greeting authorizes nothing new. TLS is the answer to an attacker who reads traffic.

**Stalled readers are closed, and resume.** A reducer prefetches by leaving responses in socket buffers while it waits
for another worker. With TLS a 2 MiB server has 18 connections, so such waits can form a cycle. Refusing new connections
does not break the cycle, and buffering whole responses breaks the cap. The server therefore closes a reader that has
stalled for 0.5 s when it needs the slot, and the client repeats the request with an offset.
`ResumesStalledResponsesAtConnectionLimit` builds that cycle.

**OpenSSL is loaded with `dlopen`.** The same plaintext test program peaks at 7,228 KiB when it links libssl and libcrypto
and at 5,148 KiB when it does not. That is 2 MiB, or a seventh of what tasks get under a 32 MiB cap. With TLS in use it
peaks at 12,408 KiB. Asio's TLS stream was not tried: it needs OpenSSL at link time and adds its own buffers per connection.

**Large request buffers are reused.** Workers map every allocation above 128 KiB, so each 256 KiB ingest chunk cost 64
page faults. Keeping up to four buffers within the request budget took a call from 290-354 us to 92-109 us of CPU, for
client and server together, in three alternating runs.

**Clients close with a reset**, so a million connections leave no sockets in TIME_WAIT.

## Cost

Client and server together, on one core of a busy machine, over loopback; one run:

| | plaintext | TLS |
| --- | --- | --- |
| new connection and a 1,000-byte response | 95 us | 1,270 us |
| the same on a pooled connection | 24 us | 29 us |
| one 16 MiB extent | 1.36 GB per core-second | 0.71 |
| 1,000 scattered extents of 1 KiB | 0.83 GB per core-second | 0.38 |

## Resuming TLS sessions

A worker of 32 MiB keeps 18 TLS connections, so among 1,000 workers every fetch needs a handshake. Both ends in one
thread, over a socket pair, 3,000 connections each:

| Handshake | CPU, us | State per peer | |
| --- | --- | --- | --- |
| Certificates | 1,000-1,130 | none | |
| Session ticket | 615-650 | 1,278 bytes | Both ends parse a certificate out of the session. |
| Session ticket without a key exchange | 440-460 | 1,278 bytes | |
| **Exported pre-shared key** | 450 | 48 bytes | Chosen. |
| The same without a key exchange | 295 | 48 bytes | Rejected: it gives up forward secrecy. |

A key for the whole cluster would need no first handshake, but would replace mutual TLS by a shared secret.

## Reading fetches in the order of their responses

A small worker had 4 fetches in flight, and waited for the oldest. The others' handshakes advanced only when that had
ended, although each needs three round trips, and the round trip between the real machines is 3-4 ms. The reader now has
12 in flight, polls all of them, and opens the first that has answered. After a second it waits for the oldest again, so
a silent producer is still noticed.

The sort of 20M flows on 200 workers of 32 MiB with TLS, on 16 cores over loopback, in two alternating series of three
runs. The first run of a series makes the full handshakes, and the later ones resume.

| Reader | First run, s | Its CPU s | Later runs, s | Their CPU s | Peak, MiB |
| --- | --- | --- | --- | --- | --- |
| 4 in flight, oldest first | 4.85-4.97 | 58-64 | 2.92-3.70 | 36-38 | 20.9 |
| 12 in flight, first response first | 4.02-4.32 | 51-55 | 2.50-2.70 | 30-33 | 21.4 |

The first run also pays for fresh memory, so its difference from the later ones is not that of resumption alone. This kernel
has no `netem`, so the gain from hiding latency was not measured by itself.

## Small workers on real machines

256 workers of 32 MiB on 16 machines of 4 cores sorted 320M flows with 4,100 connections per machine. A profile of 128 such workers
had 11% of the samples in OpenSSL, spread over hundreds of functions, 26% in the workers' system calls and 14% in the tunnels. Each
connection also parsed an `/etc/hosts` of 1,000 lines, so resolved names are now cached for 5 s.

| | First sort, s | Later sorts, s | Their worker core-s per machine | Their sample round, s |
| --- | --- | --- | --- | --- |
| Without the cache | 11.54 | 7.76, 7.63 | 12.8, 12.5 | 0.45, 0.36 |
| With it | 10.58 | 7.51, 7.33 | 11.9, 11.7 | 0.27, 0.25 |

That is 0.2 ms of about 3 per connection, in one series each. **Small workers still take over twice as long** as one large worker
per machine, which needed 3.0-3.5 s there. The rest has no single cause to remove. Dropping the key exchange would save 0.15 ms and
forward secrecy. Only fewer connections would help much, such as a relay per machine; that was not built.

The 128 workers sorted 20M flows in 25 parts, which went to workers at random, whatever their machine. A round with fewer tasks than
workers now takes one worker of each machine in turn. Its gain was not measured.
