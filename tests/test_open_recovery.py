"""Open bugs of rollbacks, recoveries, upgrades and sudden failures."""

from support.commands import try_finish_command
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import ingest_rows, start_ingest
from test_catalog_recovery import CONTROL_PLANE, list_worker_ids, start_processes
from test_rollback_witnesses import TABLES, start_loaded_cluster
from test_witness_quorum import kill_simultaneously, restore_snapshots, take_snapshots


@mark_open_bug("the started disks equal those of a plain restart")
def test_snapshots_of_all_machines_but_a_dead_one_are_not_served(start_cluster):
    """See journal/rollback-evidence.md. test_witness_quorum.py requires service from the same state."""
    cluster = start_loaded_cluster(start_cluster, 9)
    process_ids = CONTROL_PLANE + list_worker_ids(range(1, 9))
    snapshots = take_snapshots(cluster, process_ids)
    ingest_rows(cluster, "t", TABLES[1])
    restore_snapshots(cluster, snapshots)
    start_processes(cluster, process_ids)
    description = cluster.run_json("dataset", "describe", "t", expected_status=None)
    with raise_as_bug():
        assert description.get("record_count") != len(TABLES[0])


@mark_open_bug("the number of witnesses can be lowered only with as many witnesses")
def test_two_of_nine_machines_take_ingests_after_a_sudden_failure(start_cluster):
    cluster = start_loaded_cluster(start_cluster, 9)
    kill_simultaneously(cluster, list_worker_ids(range(2, 9)))
    result = try_finish_command(start_ingest(cluster, "t", TABLES[1]), 25)
    with raise_as_bug():
        assert result.returncode == 0, result.stdout + result.stderr
