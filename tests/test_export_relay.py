"""The leader relays the parts of a client that reaches no worker."""

import pytest
from faults.network import IsolatedCluster, format_set, has_network_namespaces
from support.commands import ingest_values, read_csv_rows


@pytest.mark.skipif(not has_network_namespaces(), reason="needs network namespaces and nftables")
def test_a_stored_output_is_exported_while_its_client_reaches_no_worker(tmp_path):
    cluster, job = IsolatedCluster(tmp_path), {"name": "sorted", "kind": "sort", "dataset": "t", "key": ["value"]}
    try:
        cluster.start_cluster(2, "64MiB", 1, "--coordinators", 1)
        ingest_values(cluster, "t", range(100_000))
        report = cluster.run_batch([job])
        job_id = report["jobs"][0]["job_id"]
        hosts = {process["id"]: process["address"].rpartition(":")[0] for process in cluster.list_processes()}
        condition = (
            f"ip saddr != {format_set(hosts.values())} ip daddr {format_set([hosts['worker-0'], hosts['worker-1']])}"
        )
        cluster.run_nft(
            f"table ip hosts {{ chain input {{ type filter hook input priority 0; {condition} reject; }}; }}\n"
        )
        cluster.run_command("export", job_id, "--output", tmp_path / "output/sorted")
        cluster.oracle.check_batch([job], report, tmp_path / "output")
        for arguments in (["export", job_id], ["sort", "t", "--key", "value"]):
            assert [int(row["value"]) for row in read_csv_rows(cluster, *arguments)] == list(range(100_000))
    finally:
        cluster.close_cluster()
