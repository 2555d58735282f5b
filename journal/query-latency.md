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
its best case. Half of DuckDB's time is not reached at this size. The remaining 10 ms were not profiled.
