# 0.1.0 rewrote a newer layout without its cluster ID

OP6, found by an operations tester (a model).

**Symptom.** After 0.1.0's `cluster up` failed on a 0.2.0 directory, all of its data directories counted as foreign.

**Cause.** 0.2.0 added fields to `cluster.json` and kept version 1.

**Fix.** The layout has version 2, which both releases refuse before they write. A layout of version 1 takes the ID that
all of its data directories name, which repairs a directory that was already rewritten.

**Cost.** Clients that read the new `cluster.json` need the new program.

**Test.** `test_a_layout_that_a_release_rewrote_regains_its_id`.
