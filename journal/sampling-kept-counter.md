# A kept counter of a collector was not scaled (IN11)

**Found by** input tester (a model). With `--keep out_bytes` on goflow2's flows, `bytes` was multiplied and `out_bytes` was not.

**Cause.** Each mapper had its own scaling, and that of collectors knew only their own counter fields.

**Fix.** Both pass all columns to `SamplingRule`, which scales the finished record. The default of an added column is not scaled;
the mapper for other files used to scale it.

**Cost.** A kept column of unknown role needs an option in each ingest of sampled rows.

**Test.** In `tests/test_ingest_sampling.py`: `kept_column`, `retracted_and_stored_again`.
