# Refusing a manifest of 400,000 jobs took minutes

**Found by** a review of the recorded limits (a model).

**Symptom.** The leader used a core for minutes, also after the client had left.

**Cause.** With a callback, the JSON library searches an array for discarded values after each of its objects.

**Fix.** A SAX pass checks the depth and repeated fields, and the parser runs without a callback.

**Cost.** The text is read twice.

**Test.** `job_bounds: a_manifest_with_too_many_jobs_is_refused_quickly`.
