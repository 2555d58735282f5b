"""A batch's ID repairs its exports also after a repair across an upgrade has replaced them."""

import json

from support.data import build_table
from support.exports import MANIFEST_NAME, check_export, make_sort_job, read_manifest
from test_recomputed_parts import SCHEMA, restart_leader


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

    def check_repair(name, expected_status=0):
        report = cluster.run_json(*command, expected_status=expected_status)
        assert [job["name"] for job in report["jobs"]] == [name]
        job_report = cluster.run_json("job", "show", read_manifest(directory / name)["job_id"])
        check_export(cluster, jobs[name], job_report, directory / name)
        return report["batch_id"]

    delete_part("first")
    repair_id = check_repair("first")
    for name in jobs:
        delete_part(name)
        check_repair(name)

    # The two jobs now belong to different repairs, and one command runs one batch.
    for name in jobs:
        delete_part(name)
    check_repair("first", expected_status=1)
    check_repair("second")
    assert "No exported part is missing" in cluster.run_command(*command).stdout

    cluster.run_command("batch", "delete", repair_id)
    assert "cannot verify" in cluster.run_command(*command, expected_status=1).stderr
