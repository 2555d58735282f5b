# The cold benchmark: 0.4 against 0.3.1

## Question

Is 0.4 at least 1.4 times as fast as 0.3.1 in `bench.cold`, which resource limits it, and does `bench.night --variants cold` predict
its time within 15%?

One host of 32 cores cannot answer that. The benchmark needs 16 disks of 125 MiB/s each way, 16 page caches of under 1 GB, and a network
between the workers. On one host all workers share one disk queue and one page cache, so one worker's writeback stalls the others, and
the shuffle uses the loopback interface. The two builds' replicas, scratch files and exports also need about 200 GB. The benchmark is
defined on 16 machines of 2 cores, so no smaller cluster gives a comparable figure.
