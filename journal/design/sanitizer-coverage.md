# What the sanitizers do not check

K36, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

| Gap | Assessment |
| --- | --- |
| Large `ScratchArray`s under AddressSanitizer | No longer true: `base/memory.cpp` maps no array in that build. |
| Suppressions for libarrow, libparquet, libcrypto and `shared_ptr<arrow::Schema>` | They stand, since these libraries are not instrumented. They still hide a race in this project that has a frame in one of them. Removing them needs instrumented builds of the libraries. |
| Only the files in `SANITIZED_TESTS` run sanitized | It stands, because CI has 90 minutes for three builds. All unit tests run sanitized. |
