# A drain beside a dead worker stopped all ingests

**Found by** the operations tester (a model).

**Symptom.** One of three workers was dead, and the decommission of another was started and interrupted. Every later ingest failed for lack of a second machine.

**Cause.** A draining worker takes no uploads, and the check before a drain counted workers that were down as remaining.

**Fix.** The drain of a running worker starts only while two other failure domains are up. It could not have ended without them. The command waits a minute for
them, and then names the cause. The manual says how to end a drain.

**Not covered.** If the last spare domain fails after the drain has started, ingests wait until it returns or the drain is ended.

**Test.** `decommission: a_drain_does_not_start_while_ingests_need_the_worker`.
