# A moved etcd member started again on its old host (OP15)

- **Found by** the operations tester (a model).
- **Symptom.** After `--move-control`, the old and the new member removed each other about once a second.
- **Cause.** `hosts/OLD_HOST` kept its old layout, and a member that rejoins removes any member with its name.
- **Fix.** The directory is rewritten. For a host that never receives it, the coordinator and the supervisor ask the other supervisors
  for their member's address: at start, every second, and before a rejoin. If all that answer have another one, they stay out.
- **Cost.** With three control hosts, a control process starts up to 0.3 s later per unreachable supervisor.
- **Test.** `test_host_removal.py`: `former_control_host_does_not_displace_its_successor`.
