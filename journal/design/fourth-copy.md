# A fourth copy instead of more copysets

**Problem.** Twelve peers repeat a lost machine's scan while every reader waits. A wider placement was allowed only if the yearly risk of data
loss does not rise. With three copies, each of a worker's copysets adds at most two peers, so more peers need more copysets.

## Options

`python -m bench.data_loss` computes the risks, and varies each assumption. Its failure rates are guesses: 4% of the disks per year, a yearly outage that
destroys 0.5% of them at once, and three racks every 1,000 years. The hours are simulated, before the key windows, with
`scans-during-recoveries.md`. Without faults, that night takes 2.30.

| Copies | Copysets per worker | Peers | Losses per year: independent | Correlated | Hours for seeds 1-3 |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 12 | 2.2e-10 | 8.3e-4 | 2.73, 2.74, 2.83 |
| 3 | 8 | 48 | 1.5e-10 | 2.0e-3 | 2.56, 2.55, 2.68 |
| **4** | 2 | 24 | 1.4e-15 | 1.2e-6 | 2.56, 2.59, 2.71 |

**Wrong guess:** that faster repairs would pay for more copysets. They do lower the independent risk. But simultaneous losses are a million times as likely,
and no repair precedes those. Of the variations, more copysets win only if every machine loses its disks monthly. The fourth copy wins in all.
Groups merge by copyset and day, so eight copysets would also make the catalog four times as large.

## Costs

- A third more disk space, ingest writes and repair traffic. Four copies of 18 bytes per flow take less than 0.3.1's three of 27.5, so the
  simulation keeps its free space. It charges no repair traffic, for any number of copies.
- The fourth holder follows the fallback order, which skips used racks. So a few workers hold up to half more than the mean.
- The threshold of 500 machines is a judgment: the cost of faults grows with the cluster. Existing datasets keep their default, and no data moves.
