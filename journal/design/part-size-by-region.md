# Parts that spilled on one thread per machine

The largest rows of a sort (IPv6, 39 bytes against a mean of 23) sized every part's task, and there were at most 65,536 parts. On large
clusters the parts therefore spilled. A spilling task got one thread but reserved its whole output, so a worker ran only one.

- A spilling task now reserves no output, so each thread can run one.
- Ranges have 32-bit indexes, and a sort up to 524,288. The old 16-bit store had silently removed the tree's flag bit.
- The sample reports row sizes for 64 regions. Large parts run as up to 16 stages of one scan, each sized by its own regions.
  On 1,000 machines, an IPv4 part's task takes about 10 GiB and an IPv6 part's 20, against 29-34 for both before.
- Large workers take a sample of up to 896 MiB, which made those tasks about 10% smaller.

Slices of at least 64 rows still limit a sort to about 110,000 parts with 64 GB, so its parts spill on 4,000 machines, or with 32 GB.
The night takes 2.42 h with planned extents of 320 or 240 KiB, 2.30 with 192 and 2.35 with 160. The largest parts therefore get 192;
for smaller parts that fell below the planner's tested minimum. With 32 GB the night takes 6.15 h instead of 13.6, still 2.4 times its disks' work.
With 4 TB free it takes 3.69 h instead of 4.9, in 17 scans.

A memory size per task would have changed the scheduler and the protocol, and splitters by bytes need a second pass over the sample. Neither was built.
[Key windows](ordered-key-windows.md) has the simulated times. The model lets a part's threads share all its work, although
they encode their output in turn, so it is optimistic for parts of many threads.
