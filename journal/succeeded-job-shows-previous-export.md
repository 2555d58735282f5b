# A job succeeds while its directory shows the previous export (rest of CL1)

**Found by** the developer who added the commit (a model). After a client died between the commit and the publication,
`batch wait` exited with status 0, and nothing in the report told that the directory held the previous night's rows.

**Cause.** The job's state is in etcd, and only the client can reach the directory. The leader sees the same messages whether the
client died just before the exchange or just after it, so any final state that it chooses is wrong for one of the two.

| Alternative | Why it fails |
| --- | --- |
| Publish, then commit | An aborted job has replaced the previous export. That was CL1. |
| Remove the old manifest, then commit | An aborted job has lost the previous export. |
| Keep the job running until a client returns | After the loss of the client's host, the batch never ends and keeps its snapshot and scratch space. A cancellation faces the same choice. |
| Let the leader or the exporters publish | They cannot reach the client's directory, whose manifest is the one that counts. |

**Fix of the wrong answer.** From the commit until a client reports the publication, the report has `is_publication_unconfirmed`.
For such a job `batch wait` exits with status 1 and `output_errors`, for which Python raises, and `batch show` and `job show` name it.
A repeat, `batch wait --output` or a repair confirms the publication, also after the job's end.

**The state (N15).** Up to 0.4.0 it was `succeeded` in the meantime. It is now `committed`, which claims nothing about the directory.
The leader derives it in each job report, so no record changes. It does so from feature version 7 on, since a client of 0.4.0 would exit with
status 0 for it. The `state_counts` of a listing still count the job as succeeded, beside `unconfirmed_job_count`.

**Cost.** `batch wait` also exits with status 1 if the client died just after the publication. A late confirmation or a repair
writes the new etcd key `publications/JOB`. No existing record changes its format.

**Test.** `test_an_unconfirmed_publication_is_an_error_until_a_client_completes_it` and
`test_a_paused_client_confirms_its_publication_after_the_job_has_ended` in `tests/test_export_commit.py` failed without the fix.
`test_a_job_whose_client_dies_succeeds_only_once_its_export_is_published` replaces the expected failure.
