"""The round budget under a fixed interleaving of the leader's threads."""

from support.cluster import wait_until
from support.data import generate_links
from support.failpoint_gate import FailpointGate

from bench.oracle import EDGE_SCHEMA


def test_retries_charged_during_a_ledger_write_abort_the_job(start_cluster):
    cluster = start_cluster(worker_count=2)
    cluster.ingest_table("links", generate_links(), EDGE_SCHEMA)
    # Two threads net the links in one task, so one failed attempt repeats the whole first round.
    job = {"name": "graph", "kind": "components", "dataset": "links", "plan": "forests", "rounds": 2}
    # Storing this job's outcome blocks the thread that charges retries.
    refused_job = {"name": "other", "kind": "sort", "dataset": "links", "key": ["src"], "rounds": 1}
    supervisor = FailpointGate(cluster, "job.before_store_outcome")
    first_round = FailpointGate(cluster, "round.after_open")
    cluster.set_failpoint("task.round.before_report", "once error")
    process = cluster.start_command(
        "run", cluster.write_json({"jobs": [job, refused_job]}), "--json", "--run-id", "race"
    )
    supervisor.wait_for_thread()
    first_round.wait_for_thread()

    second_round = FailpointGate(cluster, "round.after_open")
    first_round.release_thread()
    second_round.wait_for_thread()

    def get_used_round_count():
        return cluster.run_json("job", "show", "race.0", expected_status=None)["rounds"]["used"]

    assert get_used_round_count() == 1, "the second round passed its first budget check without the charge"
    supervisor.release_thread()
    wait_until(lambda: get_used_round_count() == 2, "the repeated shuffle is charged")
    second_round.release_thread()

    report = cluster.finish_batch(process, expected_status=None)["jobs"][0]
    assert (report["state"], report["rounds"]["used"]) == ("aborted", 2)
    assert "past the budget of rounds=2" in report["error"]
