# Fencing every answer

Version 0.1.0 fenced only its writes. A leader that had been replaced still answered reads from memory, and acknowledged a
repeated ingest, which writes nothing, after its successor had dropped the dataset.

| Option | Assessment |
| --- | --- |
| Confirm the lease in each route that needs it | This was the design, and it had missed every route but one. |
| Answer while the last renewal is younger than the lease | Free, but a standby also takes over early, when the leader's port is closed or the workers complain. It would also make safety depend on clocks. |
| One interceptor that withholds each `/v1` answer until a fenced transaction, sent after the request arrived, has succeeded | Chosen |

The interceptor runs after the handler. So a request that wrote something, or a long poll that outlasted a renewal, waits for
nothing more, and concurrent reads share one transaction. Errors are fenced too: "the dataset does not exist" is an answer.

On a host with 32 cores and a load average of 40, `GET /v1/datasets` on a newly started cluster with three coordinators
took these times, in three alternating runs of 500 requests:

| | Median | 99th percentile |
| --- | --- | --- |
| 0.1.0 | 0.12, 0.18, 0.14 ms | 0.4, 1.0, 1.0 ms |
| Fenced | 7.8, 8.5, 8.6 ms | 23, 20, 24 ms |

The first version fenced a lone coordinator too. That cost the same and protected nothing, since the lock on its data
directory excludes a successor.

## A leader that fails while it starts

The upgrade test found a coordinator that threw an exception while loading, and then hung while its stack unwound. No
command got an answer or an error for two minutes. The server now has no handler around its main function: the terminate
handler logs the exception and exits.
