"""What a role's credentials cannot do to the cluster, although roles have no quota."""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import is_sanitized_build
from support.data import generate_flows
from support.roles import create_role_client
from test_documented_limits import COUNT_JOB, count_process_starts, list_checks

from bench.oracle import FLOW_SCHEMA


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitized build has no memory cap")
def test_a_read_tokens_concurrent_requests_at_the_limits_restart_no_server(start_cluster):
    cluster = start_cluster(3, "32MiB", options=["--coordinator-memory", "32MiB"])
    cluster.ingest_table("flows", generate_flows(5_000), FLOW_SCHEMA)
    start_counts = count_process_starts(cluster)
    checks = 2 * list_checks(create_role_client(cluster, "read"))
    with ThreadPoolExecutor(len(checks)) as executor:
        futures = [executor.submit(check, excess, f"burst-{index}") for index, (check, excess) in enumerate(checks)]
    for future in futures:
        future.result()
    assert cluster.run_batch([COUNT_JOB])["jobs"][0]["state"] == "succeeded"
    assert count_process_starts(cluster) == start_counts


def test_a_read_tokens_batch_of_the_highest_priority_excludes_no_other_work(start_cluster):
    cluster = start_cluster(2)
    cluster.ingest_table("flows", generate_flows(5_000), FLOW_SCHEMA)
    reader = create_role_client(cluster, "read")
    failpoint_path = cluster.set_failpoint("round.after_barrier", "once sleep 1000000")
    manifest_path = cluster.write_json({"jobs": [COUNT_JOB | {"priority": 1000}]})
    reader.run_command("run", manifest_path, "--run-id", "urgent", "--no-wait")
    cluster.wait_for_failpoint(failpoint_path)

    cluster.ingest_table("flows", generate_flows(5_000, seed=2), FLOW_SCHEMA)
    cluster.run_checked_batch(
        [COUNT_JOB | {"name": kind, "kind": kind, "key": ["src_addr"]} for kind in ["sort", "distinct"]]
    )
    report = cluster.run_json("batch", "show", "urgent")
    assert (report["owner"], report["is_finished"]) == (reader.token_name, False)
    cluster.run_command("batch", "cancel", "urgent", expected_status=None)
    assert cluster.run_json("batch", "show", "urgent", expected_status=None)["jobs"][0]["state"] == "aborted"


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs the program openssl")
def test_only_the_authoritys_key_can_certify_another_site(start_cluster, tmp_path):
    """A browser that shows the status page trusts the authority, which has no name constraints."""
    cluster = start_cluster(2, options=["--tls"])
    directory = cluster.cluster_directory / "credentials"
    role_directory = create_role_client(cluster, "admin").cluster_directory / "credentials"

    def run_openssl(*arguments):
        return subprocess.run(["openssl", *arguments], cwd=tmp_path, capture_output=True, text=True)

    def verify_site(issuer_path, key_path):
        options = ["-newkey", "ed25519", "-noenc", "-keyout", "site-key.pem", "-subj", "/CN=site.test"]
        result = run_openssl("req", "-x509", *options, "-CA", issuer_path, "-CAkey", key_path, "-out", "site.pem")
        assert result.returncode == 0, result.stderr
        return run_openssl("verify", "-CAfile", directory / "authority.pem", "-untrusted", issuer_path, "site.pem")

    assert verify_site(directory / "authority.pem", directory / "authority-key.pem").returncode == 0
    for holder_directory in [directory, role_directory]:
        result = verify_site(holder_directory / "certificate.pem", holder_directory / "key.pem")
        assert result.returncode != 0 and "invalid CA certificate" in result.stderr, result
