"""`batch rerun` publishes an export whose client died after the commit."""

from support.cluster import wait_until
from support.data import generate_flows
from support.exports import make_sort_job, read_manifest
from support.http_api import read_metrics
from support.storage import list_segment_files

from bench.oracle import FLOW_SCHEMA


def test_rerun_repeats_only_an_unconfirmed_export(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.ingest_table("flows", generate_flows(2_000), FLOW_SCHEMA)
    cluster.wait_until_healthy()
    output_options = ["--output", tmp_path / "output"]
    command = ["run", cluster.write_json({"jobs": [make_sort_job()]}), *output_options]
    cluster.run_command(*command, "--run-id", "old")
    failpoint_path = cluster.set_failpoint("export.after_commit", "once crash")
    process = cluster.start_command(*command, "--run-id", "new")
    cluster.wait_for_failpoint(failpoint_path)
    cluster.finish_command(process, expected_status=None)
    cluster.set_failpoint("job.expire_client", "enable")
    (report,) = cluster.run_json("batch", "wait", "new", expected_status=1)["jobs"]
    assert report["is_publication_unconfirmed"]
    cluster.clear_failpoints()

    cluster.run_command("dataset", "drop", "flows")
    # Once the files of a later drop are deleted, so are those of `flows`, unless a snapshot keeps them.
    flow_files = set(list_segment_files(cluster))
    cluster.ingest_table("other", generate_flows(10), FLOW_SCHEMA)
    cluster.run_command("dataset", "drop", "other")
    wait_until(lambda: flow_files.issuperset(list_segment_files(cluster)), "the files of `other` are deleted")
    assert cluster.run_json("batch", "rerun", "old", *output_options)["jobs"] == []
    cluster.run_command("batch", "rerun", "new", "--run-id", "rerun", *output_options)
    assert read_manifest(tmp_path / "output/sorted")["batch_id"] == "rerun"


def run_unconfirmed_batch(cluster, batch_id, output_directory):
    cluster.ingest_table("flows", generate_flows(100), FLOW_SCHEMA)
    manifest_path = cluster.write_json({"jobs": [make_sort_job()]})
    cluster.set_failpoint("export.after_commit", "once crash")
    cluster.run_command("run", manifest_path, "--run-id", batch_id, "--output", output_directory, expected_status=None)
    cluster.set_failpoint("job.expire_client", "enable")
    assert cluster.run_json("batch", "wait", batch_id, expected_status=1)["jobs"][0]["is_publication_unconfirmed"]
    cluster.clear_failpoints()


def test_metrics_count_a_publication_as_a_success_once_it_is_confirmed(start_cluster, tmp_path):
    def read_metric(name):
        return read_metrics(cluster, "coordinator-0")[f'tercet_batch_last_{name}{{batch="night"}}']

    cluster = start_cluster(2)
    run_unconfirmed_batch(cluster, "night-1", tmp_path / "output")
    wait_until(lambda: read_metric("unsuccessful_jobs") == 1, "the job counts as unsuccessful", 60)
    assert read_metric("success_timestamp_seconds") == 0
    cluster.run_command("batch", "repair", "night-1", "--output", tmp_path / "output")
    wait_until(lambda: read_metric("success_timestamp_seconds") > 0, "the batch counts as a success")
    assert read_metric("unsuccessful_jobs") == 0
