# Summaries of the computed `end_time` answered for an added column

**Found by** the incremental, history, input and review testers (models): IC4, HI2, IN2, RV3.

**Symptom.** After `dataset add-column NAME end_time`, incremental jobs on `end_time` had the computed times of earlier records, or failed
with "word 0 of a record is outside its bounds".

**Cause.** `hash_job_fields` hashed the fields' text, which the new column gives another meaning.

**Fix.** It resolves every string of the fields against the snapshot's schema, and hashes the term too. All kinds of job share that
function. Jobs that do not name the new column keep their summaries.

**Other places.** Filters were already hashed as parsed graphs, and a sort hashes its whole schema. A sum whose values first reach 2^32
gains a limb, which discards its summaries. That costs one scan and no correctness, and is now documented.

**Cost.** None beyond the first night after the upgrade.

**Test.** `test_summaries_of_the_computed_end_time_do_not_answer_for_the_column` in `tests/test_kept_work_identity.py`.
