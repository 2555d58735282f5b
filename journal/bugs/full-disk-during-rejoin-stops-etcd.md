# One full disk during a rejoin stopped etcd (remainder of PO7)

- **Found by** a developer (a model), in a cold start whose most recent log was on a full disk. That member served, and exited after the
  third had removed itself. Nothing served until the disk had space. No write was lost.
- **Cause.** A rejoin leaves two voters, and only the first member of a cold start could drop a voter.
- **Fix.** If one of two voters has reported a host problem for 3 s, the running members stop. The cold start that follows compares all
  three logs as usual, and the most recent becomes the only member.
- **Failed attempt.** A learner with the most recent log named the other voter again and again. It now counts only voters without a host problem.
- **Cost.** The outage lasts about 10 s. The sole member's writes have one copy until the third member has joined.
- **Test.** `test_etcd_host_problems.py`: `two_members_serve_after_a_disk_fills_during_a_rejoin` failed without the fix.
