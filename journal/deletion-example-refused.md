# The example of `dataset delete` was refused (US13)

**Found by** the usage tester (a model).

**Cause and fix.** Its addresses lacked quotes, in `--help` and in docs/changes.md. The fix comes from the unreleased commit 875d1b05.

**Test.** `test_the_example_of_a_deletion_runs` in `tests/test_help.py`.
