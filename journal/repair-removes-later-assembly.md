# A repair removes the committed export of an overlapping later batch

**Found by** the developer who [fixed the generations](repair-outranks-committed-export.md) (a model), by reading.

**Symptom.** A later batch is submitted before the earlier one is published, and its client stops after the commit. After `batch repair` of the earlier batch,
the repair of the later one exits with status 0, and the directory keeps the earlier rows.

**Cause.** Every publication removed all other assemblies. The later job then had no recorded `generation`, and its time of submission made it count as replaced.

**Fix.** A publication keeps an assembly whose `generation` and `submit_unix_ms` both exceed its own. Such a directory is replaced in place, since an exchange
would take the assembly out of it. If the later publication has begun in a bucket, a late request could still complete one of its uploads. They are then
aborted as before, and only the assembly's record stays, so that the later repair computes the parts again and replaces the export.

**Cost.** A later assembly that was never committed keeps its space until a later export is published.

**Test.** `a_repair_keeps_the_committed_export_of_an_overlapping_later_batch` in `tests/test_export_other_jobs.py`. Its three cases failed without the fix.
