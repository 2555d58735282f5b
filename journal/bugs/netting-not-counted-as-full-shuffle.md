# Netting every key was not counted as a full shuffle

SC14, found by the scheduling tester (a model).

**Symptom.** F2 and distinct jobs with `epsilon` 0.001 sent 66% of the dataset's size and reported `full_shuffles: 0`, so their
retries were free.

**Cause.** Each algorithm set the flag itself. F2 never did, and distinct counts exempted every sample.

**Fix.** `build_netting_step` sets it if the step is expected to send an entry for a quarter of the dataset's records. F2's plan
counts a full shuffle if one of its branches can reach that. Heavy hitters already marked their unfiltered netting.

**Cost.** Enough retries now abort such a job. Results are unchanged.

**Test.** `retry_charges: netting_every_key_is_a_full_shuffle`.
