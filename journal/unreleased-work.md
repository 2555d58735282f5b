# The unreleased work after 0.4.0

Commit 875d1b05 has speed work and a reorganization of the documents, and failed two cluster tests. It is an ancestor of 0.4.1 through a merge that
took none of its content. Only its bug fixes were brought over, each with its own file here.

`test_repair_computes_only_the_missing_parts[False]` (N74) failed there with `output_bytes` 0. That commit's `PartTable::list_segments` and its recovery
stages differ from 0.4.0's, where the test passed 60 of 60 runs. No failure of the released code has a log.
