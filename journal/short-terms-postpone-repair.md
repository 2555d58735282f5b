# Leader terms under 5 s postponed a repair without limit (N39)

**Found by** the author of [the fix for longer terms](leader-changes-postpone-repair.md) (a model), by reading.

**Symptom.** With a restart of the coordinator every 2.5 s, a dead worker's segments kept two copies, whatever `repair_grace_seconds`.

**Cause.** A leader added to an outage only after 3 s, and gave every worker 5 s to report before it planned any repair.

**Fix.** The outage of a worker that a leader has never heard from grows from its first second. Once earlier leaders have seen a worker down for the whole
grace period, a new one does not wait for its report. A term under 1 s still adds nothing.

**Cost.** If such a worker returns during a leader change, copies to its substitutes can start before it has reported. A new leader also writes the record of
each worker that takes over 1 s to reach it.

**Test.** `grace_periods: very_short_leader_terms_do_not_postpone_a_repair` failed without the fix.
