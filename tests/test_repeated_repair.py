"""A batch's ID repairs its exports also after a repair across an upgrade has replaced them."""

import json

import test_ingest_before_finalize
from support.data import build_table
from support.exports import MANIFEST_NAME, check_export, make_sort_job, read_manifest
from test_recomputed_parts import SCHEMA, restart_leader

unfinalized_cluster = test_ingest_before_finalize.unfinalized_cluster


def test_a_repair_of_the_original_batch_completes_the_exports_of_its_repairs(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_count=1)
    cluster.ingest_table("numbers", build_table(SCHEMA, {"n": range(100)}), SCHEMA)
    jobs = {name: make_sort_job("numbers", key=["n"]) | {"name": name} for name in ("first", "second")}
    directory = tmp_path / "output"
    batch_id = cluster.run_batch(list(jobs.values()), directory)["batch_id"]
    command = ["batch", "repair", batch_id, "--output", directory]
    for name in jobs:
        manifest = read_manifest(directory / name)
        del manifest["generation"]  # Version 0.2.0 wrote none.
        (directory / name / MANIFEST_NAME).write_text(json.dumps(manifest))
    cluster.set_failpoint("batch.change_planner_version", "enable")
    restart_leader(cluster)

    def delete_part(name):
        next(directory.glob(f"{name}/part-*")).unlink()

    def check_repair(*names):
        report = cluster.run_json(*command)
        assert tuple(job["name"] for job in report["jobs"]) == names
        for name, job_report in zip(names, report["jobs"], strict=True):
            job_id = f"{batch_id}.{list(jobs).index(name)}"
            check_export(cluster, jobs[name], job_report | {"job_id": job_id}, directory / name)
        return report["batch_id"]

    delete_part("first")
    check_repair("first")
    for name in jobs:
        delete_part(name)
        check_repair(name)

    # The two jobs now belong to different repairs.
    for name in jobs:
        delete_part(name)
    repair_id = check_repair("first", "second")
    assert "No exported part is missing" in cluster.run_command(*command).stdout

    cluster.run_command("batch", "delete", repair_id)
    delete_part("first")
    check_repair("first")


def test_a_repair_has_its_own_batch_id_until_finalization(unfinalized_cluster, tmp_path):
    """Release 0.4.0 finds the repair by that ID."""
    cluster, directory = unfinalized_cluster, tmp_path / "output"
    job = {"name": "daily", "kind": "sort", "dataset": "log", "key": ["bytes"], "partition_by": ["time/1d"]}
    batch_id = cluster.run_batch([job | {"incremental": True}], directory)["batch_id"]
    command = ["batch", "repair", batch_id, "--output", directory]
    for _ in range(2):
        next(directory.glob("daily/*/part-*")).unlink()
        repair_id = cluster.run_json(*command)["batch_id"]
        assert read_manifest(directory / "daily")["batch_id"] == repair_id != batch_id
        assert "No exported part is missing" in cluster.run_command(*command).stdout
