# A repair was charged as a retry

CL12, found by the clients tester (a model).

**Symptom.** Without any fault, `batch repair` of totals with `distinct` aborted at the round budget.

**Cause.** A repair starts with all parts acknowledged, so the plan's release deleted the `distinct` round's output, and the first
missing part repeated that round. Also, the first computation of a missing part counted as a retry, for sorts too.

**Fix.** A grouping plan releases only its scan, as the components plan keeps its rounds. A repair's first attempt of a task counts
as `bytes_sent`. The other plans release only scans, whose repetition is no shuffle.

**Cost.** The outputs of a grouped job's rounds stay until it ends.

**Test.** `retry_charges: a_repair_of_every_part_is_no_retry`.
