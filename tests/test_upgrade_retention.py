"""What the releases expired, ingested and named keeps its meaning after an upgrade."""

import json

import pytest
from support.cluster import Cluster
from support.http_api import send_request
from support.links import run_components
from test_ingest_skip_stored import forget_ingests
from upgrade.archives import extract_archive
from upgrade.create_retention_fixture import LABEL_TEXTS, get_archive_path, ingest_labels


@pytest.fixture(params=["0.1.0", "0.2.0"])
def cluster(request, tmp_path):
    cluster = Cluster(tmp_path)
    request.addfinalizer(cluster.close_cluster)
    extract_archive(cluster, get_archive_path(request.param))
    cluster.run_command("cluster", "up")
    return cluster


def test_components_fails_only_on_the_log_that_was_expired_without_folding(cluster):
    assert "without being folded" in str(run_components(cluster, "truncated"))
    assert run_components(cluster, "truncated", allow_expired=True) == 2
    assert run_components(cluster, "folded") == 1


def ingest_text(cluster, text, *options, expected_status=0):
    path = cluster.create_path(".csv")
    path.write_text(text)
    return cluster.run_command("ingest", "labels", path, *options, expected_status=expected_status)


def test_files_that_were_ingested_together_are_not_stored_again(cluster):
    new_text = "label,value\nd,4\n"
    for texts in (LABEL_TEXTS[:2], LABEL_TEXTS[1::-1], [*LABEL_TEXTS[:2], new_text]):
        assert "has the same 2 records" in ingest_labels(cluster, texts, expected_status=2).stderr
    ingest_text(cluster, new_text, "--batch-id", "new")
    assert cluster.run_json("dataset", "describe", "labels")["record_count"] == 4


@pytest.mark.parametrize("text", [LABEL_TEXTS[0], LABEL_TEXTS[2]], ids=["part_of_an_ingest", "other_conversion"])
@pytest.mark.parametrize("cluster", ["0.1.0"], indirect=True)
def test_a_file_that_the_first_release_may_have_stored_is_refused(cluster, text):
    for options in ([], ["--skip-stored"], ["--skip-stored", "--batch-id", "new"]):
        assert "cannot verify" in ingest_text(cluster, text, *options, expected_status=2).stderr
    assert cluster.run_json("dataset", "describe", "labels")["record_count"] == 3


def test_an_ingest_needs_no_batch_id_once_the_first_release_is_forgotten(cluster):
    forget_ingests(cluster, "labels")
    ingest_text(cluster, "label,value\nd,4\n")
    assert cluster.run_json("dataset", "describe", "labels")["record_count"] == 4


@pytest.mark.parametrize("cluster", ["0.1.0"], indirect=True)
def test_a_rerun_on_an_earlier_snapshot_checks_the_watermark(cluster):
    cluster.run_command("batch", "wait", "window", expected_status=None)
    job = cluster.run_json("batch", "rerun", "window", expected_status=None)["jobs"][0]
    assert job["state"] == "failed" and "below the watermark" in job["error"]


def test_a_named_batch_is_not_taken_for_a_query(cluster):
    batch = json.loads(send_request(cluster, "get", "/v1/batches?batch_id=nightly")[1])["batches"][0]
    assert batch.get("has_generated_id") is False
