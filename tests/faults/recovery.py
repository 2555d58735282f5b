"""Destroys every etcd member's state, and runs `cluster recover` under one more fault."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

from faults.injection import restore_empty_disk


def list_ended_batches(cluster):
    batches = cluster.run_json("batch", "list", "--limit", 10_000)["batches"]
    return {batch["batch_id"] for batch in batches if batch["is_finished"]}


def lose_and_recover_catalog(workload, inject_fault):
    cluster = workload.cluster
    cluster.wait_until_healthy()
    ended_batches = list_ended_batches(cluster)
    with contextlib.ExitStack() as stack:
        for member_id in cluster.list_process_ids("metadata"):
            stack.enter_context(restore_empty_disk(cluster, member_id))
    generator = random.Random(f"{workload.schedule.seed} recover")
    # The delay lets the fault start after etcd was replaced, and before the catalog is rebuilt.
    delay_path = cluster.set_failpoint("recover.before_rebuild", "once sleep 1000")
    with ThreadPoolExecutor(1) as executor:
        recovery = executor.submit(workload.repeat_command, "recover", {}, ["cluster", "recover"], generator)
        cluster.wait_for_failpoint(delay_path)
        inject_fault(workload.schedule.recovery_fault)
    recovery.result()
    assert ended_batches <= list_ended_batches(cluster)
