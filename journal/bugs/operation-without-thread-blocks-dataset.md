# An operation whose thread cannot start blocks its dataset

**Found by** lead developer (a model), by reading. In the new test, commands on the dataset then hung until the run was stopped
after 200 s.

**Cause.** The operation was registered before its thread started, and nothing ended it after a failure.

**Fix.** A failed start removes the operation.

**Cost.** None.

**Test.** `test_an_operation_whose_thread_cannot_start_does_not_block_its_dataset` in `tests/test_request_memory.py`.
