# Two simultaneous distributed exports both failed

A lead of a tester (a model).

**Cause.** Two clients on different hosts each got some of the directories, and waited equally long for the others. No export was damaged.

**Fix.** A client waits 11 s for the first machine's directory, and 22 s for the others. The client without the first one therefore
fails and releases its directories while the other still waits.

**Cost.** An export can wait 22 s instead of 11 s before it fails.

**Test.** `test_export_commit.py`: `one_of_two_exports_that_each_lock_an_exporters_directory_succeeds`.
