# A restore at another path kept only the damaged etcd member (PO4)

- **Found by** the tester of the operator's tools (a model).
- **Symptom.** One of three databases was damaged. `cluster up` failed, and the advised `cluster recover` deleted the two intact ones.
- **Cause.** The command chose one log and discarded the others before any audit.
- **Fix.** It only marks all logs as relocated. The supervisors choose as at any cold start, so the next log starts if the first fails.
- **Limit.** A member that runs alone cannot compare its keys, so its audit finds changed entries, but not missing ones. See `restore-loses-missing-record.md`.
- **Cost.** None.
- **Test.** `test_a_backup_starts_at_another_path_despite_its_first_member`.
