# The manifest's checksum omits the address encoding (CO6)

**Found by** core tester (a model).

**Symptom.** After an incremental export with `--addresses text`, the member `addresses` is deleted from
`_manifest.json`. The next export, without the option, succeeds and keeps the files, although an edited manifest should
keep nothing. The address column is then text in the kept files and binary in the new ones.

**Cause.** `compute_manifest_checksum` (`src/client/export/manifest.cpp`) omits `addresses`, which
`src/client/export/store.cpp` reads to compare the previous export's encoding with the requested one.

**Fix.** The checksum covers `addresses`.

**Test.** `tests/test_incremental_sort_gaps.py`.
