# JSON strings were inferred as numbers

QL6, found by the clients tester (a model).

**Symptom.** `"15.1"` and `"15.10"` became one `f64`.

**Cause.** Inference saw no quotes.

**Fix.** A top-level field with quoted numbers is a string if a sampled value has a fraction, an exponent or a plus sign. Quoted
integers stay integers, since writers quote 64-bit values. Nested keys are inferred as before.

**Cost.** A new dataset of quoted decimals needs a `--schema` to get `f64`.

**Test.** `test_ingest_dialects.py`: `quoted_versions`, `quoted_plus_sign`.
