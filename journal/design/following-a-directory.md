# Following a directory

**Problem.** A collector needed a hand-written loop around `ingest`, which had to catch up after a stop and get past a bad file.

**Design.** `--follow` repeats `--skip-stored` on the finished files. The [file registry](file-registry.md) is written in the same commit
as the records, so the follower needs no state of its own. A local journal of batch IDs was rejected: it is lost with its machine, and a
second follower would not see it.

- An error that a file can cause halves the commit until that file is alone. Taking the file from the error's text would be quicker, but
  errors of the leader, and conflicts of two files, name none or two. The same halving adapts to a leader with little memory.
- A file's age is that of its inode change, since `rsync` and `cp -p` set old modification times.
- Followers report their counts to the leader. A port of their own would be one more target to secure and scrape on every collector.

## A backlog of 10,000 files

The rate as a share of a plain ingest's, in three alternating runs on 3 local workers. It is a test build, with 8 threads, on a host whose load
was 60 to 70 on 32 cores. The record counts were checked.

| | 10 rows per file | 1,000 rows per file | Client CPU for 1,000 rows (plain: 7.3 to 8.9 s) |
| --- | --- | --- | --- |
| `--skip-stored` on 1,024 files at a time | 0.55, 0.40, 0.45 | 0.46, 0.50, 0.40 | 15.0 to 15.3 s |
| The first read also uploads | 0.51, 0.50, 0.52 | 0.54, 0.75, 0.69 | 9.5 to 9.7 s |
| And 16,384 files at a time | 1.06, 1.01, 0.75 | 1.04, 1.17, 0.71 | 8.0 to 8.6 s |

The first read uploads only if no path is known, and the upload is discarded if a file then turns out to be a copy or a rotated log.
The guess that the second parse was the whole difference was wrong. The rest was waiting: every commit but the first looks its keys
up in an index that is no longer empty.

`python -m bench.follow` repeats the comparison with 1,000 rows per file, and checks counts and sums. At a load average of 44, the follower
took 2.79, 2.24 and 2.00 s, and the plain ingest 3.00, 2.90 and 1.73.

**Tests.** `tests/test_ingest_follow.py`.
