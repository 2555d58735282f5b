# `run --output` exits with status 0 without the parts of a lost machine (RC1)

**Found by** the recovery tester (a model). A machine that was lost during the loss check, or during the repair of another
machine's parts, left exports with missing files, without an error.

**Cause.** Each job was checked once, and a repair checked only its own jobs.

**Fix.** `complete_exports` is the one loop of `run`, `batch wait`, `batch rerun` and `batch repair`: check every export of the
original batch, repair, and check all again. Only the last check decides the exit status. A pass that finds a loss is repeated for the
jobs that it had passed, so all exports were complete at the start of the last pass. The check covers every kind of directory, and so
also notices a file that is deleted while the batch runs. It reads a job's files only if the command has neither written nor read them.

**The same cause.** The independent check of 0.4 (find 5) saw a repeated `run` advise a repair for a lost machine. The loss check ran
only if the command had seen a running job. It now always runs.

**Cost.** One more listing of the batch, and one inventory of each export's directories, after the last job and after each round of
repairs. A repeated `run` waits up to 15 s for an absent machine, and then repairs. A job's directory must stay in place until the command ends.

**Tests.** In `tests/test_export_remedies.py`: `a_machine_that_is_lost_during_a_repair_is_noticed`, `a_machine_that_is_lost_during_the_check_is_noticed`,
`a_file_that_is_deleted_during_the_run_is_an_error` and `the_parts_of_a_machine_that_is_lost_after_the_batch_are_restored`. The second needs a new
failpoint; the others failed on 0.4.0.
