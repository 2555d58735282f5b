# A drain beside a dead worker stopped all ingests

**Found by** the operations tester (a model).

**Symptom.** One of three workers was dead, and the decommission of another was started and interrupted. Every later ingest failed for lack of a second machine.

**Cause.** A draining worker takes no uploads, and the check before a drain counted workers that were down as remaining.

**Failed attempt.** A check only at the start of the drain missed a worker that had died a few milliseconds earlier.

**Fix.** Each request for a drain checks that two other failure domains are up, and otherwise cancels the drain, which could not end without them.
The command repeats its request for a minute, and then names the cause.

**Limit.** A worker whose decommission was interrupted stays draining, also through a later outage. Repeating the command, or the route that the manual names, ends that.

**Test.** `decommission: no_worker_is_drained_while_ingests_need_it`.
