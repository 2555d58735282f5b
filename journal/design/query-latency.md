# Queries without etcd

**Problem.** A small job spent most of its time in three serial etcd commits: its submission, its round and its outcome. The floor is one task dispatch and one fetch, a few milliseconds.

**First version.** `POST /v1/query` ran an ordinary batch and deleted it afterwards (the commit "Add POST /v1/query, printed rows and stored lookup tables"). But a query's client
cannot reattach, so those commits protect nothing. **Now** a query lives only in the leader's memory. The API's fence still confirms the leadership before the response.

`python -m bench.queries --records 10000000`, 8 cores, seeds 77311 to 77313, the two versions alternately, rows checked. Each cell has three medians of 15, in ms. The build had failpoints, and
the host's load average was 44 to 87 on 32 cores, so these are only indicative.

| Query | With commits | Without | DuckDB, beside the latter |
| --- | --- | --- | --- |
| One source's flows | 55, 47, 91 | 26, 19, 24 | 35, 19, 22 |
| One destination's flows | 53, 53, 74 | 25, 30, 23 | 24, 28, 27 |
| Top talkers of 15 minutes | 64, 35, 58 | 11, 13, 11 | 8, 9, 5 |
| Bytes per 5 minutes of a day | 51, 39, 54 | 16, 27, 17 | 13, 23, 16 |
| The 100 largest flows | 67, 55, 109 | 48, 49, 47 | 54, 54, 43 |
| The 100 latest flows | 70, 47, 84 | 41, 48, 42 | 15, 11, 19 |

**A wrong first comparison.** With addresses as `UHUGEINT`, DuckDB took 930 ms for one source among 20M flows, against Tercet's 19. The benchmark now gives it `UINTEGER`, which cannot hold IPv6 but is
its best case. Half of DuckDB's time is not reached at this size.

## At 100M flows

The profiles showed three costs that the answer does not need. These are the workers' CPU ms per query, on a loaded host, with equal results.
Each row's gain comes from the named change, except that the last change also saves the others a few milliseconds.

| Query | Before | After | Profile before, and the change |
| --- | --- | --- | --- |
| The 100 largest flows | 294 | 113 | It read and counted every block. The threads now share their threshold, and the driver skips blocks whose bounds are beyond it. Only `min_record_count` still needs all. |
| The 100 latest flows | 304 | 35 | The same, and a task starts with its newest unit. |
| A destination's 1,200 flows | 100 | 80 | 19% decoded whole blocks for one row each. Up to 16 rows are now decoded singly, by their rank in each bitmap. |
| A source's 1,100 flows; a rare address's 35 | 61; 21-28 | 63; 28-31 | No gain within the noise. |
| Bytes per 5 minutes of a day | 58 | 23 | 29% hashing, 14% division, 13% adding. A block with up to 256 possible keys now uses an array, and a reciprocal. |
| Bytes per exporter | 1,044 | 311 | The same. |
| Top talkers of 15 minutes | 17.7 | 6.7 | 24% context switches, 11% creating files, 8% clearing buffers. Its reducers were planned for whole segments; now one is planned, for its share of their times. Its output stays in memory, and an idle scan thread allocates nothing. |

`python -m bench.queries` on 8 cores of an idle host, three seeds. Each cell has the range of three medians of 15, in ms.

| Query | Open connection | DuckDB | Command |
| --- | --- | --- | --- |
| A rare source, about 30 flows | 7.7-8.2 | 36-38 | 49-60 |
| A rare destination | 8.2-9.7 | 35-39 | 48-55 |
| A source with about 1,200 flows | 22-25 | 44-46 | 83-89 |
| Such a destination | 29-34 | 44-47 | 92-106 |
| Top talkers of 15 minutes | 5.9-7.3 | 6.6-8.5 | 27-31 |
| The same by a routing table | 9.4-10.8 | 7.0-8.5 | 32-35 |
| Bytes per 5 minutes of a day | 10.1-12.8 | 25-27 | 46-55 |
| An empty time range | 2.4-2.7 | 1.4-1.6 | 23-24 |
| Top destinations of a day | 47-60 | 50-54 | 69-82 |
| Bytes per exporter | 83-94 | 191-223 | 110-122 |
| The 100 largest flows of a port | 84-93 | 71-79 | 106-117 |
| The 100 largest flows | 33 | 25-26 | 57-61 |
| The 100 latest flows | 16-19 | 15-17 | 38-44 |

**The top talkers miss half of DuckDB's time,** which is 3.4 ms. The empty query takes 2.5 of those. Its profile is flat: 30% of the leader's time is
context switches, planning is 3% and the snapshot 3%. A query with a scan passes about 20 times from one thread to another. Then one thread decodes the hour's
140,000 rows, and another sorts the groups. Three attempts are above: fewer tasks, no files, and no idle buffers. They cut its CPU time by 60%, but
little of that was on the critical path. What would reach the goal is a second execution path, in which the scans report their groups to the leader, and
threads share a segment. It was not built.

**Roofline.** In a later profile of 1,000 such queries, the server's own code had 37% of the samples, its system calls 36% and libc 13%. No function of
the query exceeded 4.3%. With 6.7 ms of CPU time in the workers, that is about 2.5 ms of serial decoding, grouping and sorting. So even without
any cost for its two tasks, the query would take about 5 ms.

Two later runs compared whole rows, beside `bench.object_storage` on other cores. The top talkers took 7.0 and 8.8 ms against DuckDB's 9.7 and 10.6, and the routing table added
about 4 ms. The rare addresses took 0.25 to 0.33 of DuckDB's time, and the bytes per 5 minutes 0.32 and 0.40. From a cold cache, a lookup read 0.42 to 0.86% of one replica.
The nightly's 392 jobs on flows succeeded after 10,000 queries with the table; a timeout ended the other run before that.

**Wrong guess.** I expected decoding to dominate a lookup. It is spread over about 14 system calls per segment, and copying 60 KB per matching block, since a checksum covers a whole array.
The largest flows of a port copy two whole columns, which is 30% of their time.
