# Incremental jobs moved summaries over a slow link (CO5)

**Found by** the core tester (a model).

**Symptom.** With one rack's uplink at 4 Mbit/s, and already logged as slow, a batch of one second passed its deadline of 30 s.

**Cause.** The summary index omitted only workers that were down, so the isolated ones were still chosen as holders and sources.

**Fix.** A round's decision omits the workers behind slow links too.

**Cost.** A day whose only holders are there is scanned again. A round that was planned before the link was found slow still uses it.

**Test.** `test_incremental_slow_links.py`.
