# Graph sketches sent up to 60% more under load

**Found by** lead developer (a model). `test_sketches_send_less_than_forests_on_a_dense_graph` failed in one of three full runs on
a loaded host. Its sketches sent 4.7 to 6.4 MB instead of 4.0 MB. 0.2.0 does the same.

**Cause.** The leader moved a scan's segments to a further task whenever it predicted a gain of 0.35 s, and a stall of 1 s made
any gain plausible. Each task of a sketch scan sends a whole sketch, however little it reads.

**Fix.** Such a scan sets `has_fixed_output_size`. Its task gives up segments only if its worker is avoided, or after 3 s of
[service time](retries-without-a-fault.md) and for a gain of 3 s.

**Other places.** The scans of statistics also send a sketch per task. They are unchanged, since their size was not seen to matter.

**Cost.** A sketch scan, and the scans that share its pass, can end about 3 s later on uneven workers. Its queued task waits for a busy
worker instead of moving.

**Test.** `cpu_starvation: a_short_delay_adds_no_graph_sketch`.
