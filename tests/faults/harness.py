"""Runs one schedule."""

import contextlib
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial

from support.cluster import Cluster, wait_until
from support.storage import configure_storage

from bench.cluster import CommandError
from faults.checker import AVAILABILITY, DURABILITY, check_history
from faults.history import History
from faults.injection import INJECTORS, create_backup, resolve_targets
from faults.lifecycle import LifecycleClient
from faults.mounts import MOUNT_INJECTORS, MountingCluster
from faults.network import IsolatedCluster, has_network_namespaces
from faults.recovery import lose_and_recover_catalog
from faults.schedule import Phase
from faults.workload import Workload

COMMAND_TIMEOUT_SECONDS = 120
CLIENT_COUNT = 2  # Of each kind.


def wait_for_progress(history, timeout_seconds):
    start_time = time.time()

    def has_progress():
        operation_lists = history.list_acknowledgements(), history.list_operations("run")
        return all(any(operation.start_time > start_time for operation in entries) for entries in operation_lists)

    wait_until(has_progress, "an ingest and a batch finish", timeout_seconds)


def inject_fault(cluster, history, fault, process_id, is_held):
    time.sleep(fault.delay_seconds)
    start_time, request = time.time(), asdict(fault) | {"process_id": process_id, "is_held": is_held}
    stall = None
    try:
        with (INJECTORS | MOUNT_INJECTORS)[fault.kind](cluster, process_id, *fault.arguments):
            injection_time = time.time()
            try:
                if is_held:
                    wait_for_progress(history, cluster.timeout_seconds)
                    request["progress_seconds"] = time.time() - injection_time
            except TimeoutError as error:
                stall = TimeoutError(f"{error} during {request}")
            time.sleep(max(0, injection_time + fault.duration_seconds - time.time()))
    finally:
        history.record_operation("fault", request, start_time)
    if stall:
        raise stall


def run_phase(cluster, history, phase):
    # Of two faults that resolve to one process, the later is used.
    faults = {resolve_targets(cluster, fault.target)[0]: fault for fault in phase.faults}
    if phase.is_held or phase.needs_healthy_cluster:
        cluster.wait_until_healthy()
    with ThreadPoolExecutor(len(faults)) as executor:
        futures = [
            executor.submit(inject_fault, cluster, history, fault, process_id, phase.is_held)
            for process_id, fault in faults.items()
        ]
    for future in futures:
        future.result()


@contextlib.contextmanager
def run_clients(clients):
    """Run each function of `clients` on a thread. Its argument is an event that is set when the block ends."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(client, stop_event) for client in clients]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def run_clients_under_faults(workload, lifecycle_client):
    cluster, history, schedule = workload.cluster, workload.history, workload.schedule
    workload.ingest_initial_batches()
    for process_id in {fault.target for phase in schedule.phases for fault in phase.faults if fault.kind == "old_disk"}:
        create_backup(cluster, process_id)
    ingest_clients = [partial(workload.run_ingest_client, index) for index in range(CLIENT_COUNT)]
    batch_clients = [partial(workload.run_batch_client, index) for index in range(CLIENT_COUNT)]
    with run_clients(ingest_clients):
        with run_clients([*batch_clients, lifecycle_client.run_until_stopped]):
            for phase in schedule.phases:
                run_phase(cluster, history, phase)
        if schedule.recovery_fault:  # Only the ingests continue, since a recovery restores no running batch.
            lose_and_recover_catalog(workload, lambda fault: run_phase(cluster, history, Phase([fault])))
            lifecycle_client.ingest_table()
            lifecycle_client.check_export()


@contextlib.contextmanager
def record_unavailability(cluster, violations):
    try:
        yield
    except (TimeoutError, subprocess.TimeoutExpired, CommandError) as error:
        violations.append((AVAILABILITY, f"{error}\nstatus: {cluster.run_command('cluster', 'status').stdout}"))


def run_schedule(schedule, directory, planted_bugs=()):
    """Return the violations. `directory` keeps history.jsonl and the logs.

    Each of `planted_bugs` is a failpoint to enable, and the ID of its process or None for every process.
    """
    with contextlib.ExitStack() as stack:
        cluster_type = IsolatedCluster if has_network_namespaces() else Cluster
        cluster = (MountingCluster if schedule.mounted_worker_id else cluster_type)(directory / "faulty")
        stack.callback(cluster.close_cluster)
        options = ["--coordinators", 3, *["--racks", 3] * schedule.has_racks]
        options += ["--disks", schedule.disk_count] * (schedule.disk_count > 1)
        cluster.start_cluster(schedule.worker_count, schedule.memory, schedule.thread_count, *options)
        cluster.get_status()
        if schedule.mounted_worker_id:
            cluster.create_file_systems(schedule.mounted_worker_id, schedule.disk_count)
        cluster.timeout_seconds = COMMAND_TIMEOUT_SECONDS
        if schedule.has_small_groups:
            configure_storage(cluster, groups_per_worker=1, index_buffer_entry_count=2)
        for name, process_id in planted_bugs:
            cluster.set_failpoint(name, "enable", process_id)
        history = History(directory / "history.jsonl")
        violations = []
        workload = Workload(cluster, history, schedule)
        lifecycle_client = LifecycleClient(workload)
        with record_unavailability(cluster, violations):
            run_clients_under_faults(workload, lifecycle_client)
        violations += lifecycle_client.violations
        with record_unavailability(cluster, violations):
            final_run = workload.run_batch(random.Random(schedule.seed))
            if final_run.status == 0:
                cluster.wait_until_healthy()
            else:
                errors = [job["error"] for job in (final_run.reply or {}).get("jobs", [])] or final_run.error
                violations.append((DURABILITY, f"the batch after the last fault did not succeed: {errors}"))
    with contextlib.ExitStack() as stack:
        reference_cluster = Cluster(directory / "reference")
        stack.callback(reference_cluster.close_cluster)
        reference_cluster.start_cluster(2, "256MiB", 1)
        return violations + check_history(history, reference_cluster)
