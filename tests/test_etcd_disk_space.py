"""The free space that an etcd member needs."""

from support.disks import mount_small_disks
from support.etcd import EtcdHistory


def test_a_member_rejoins_with_100_mib_free(start_cluster):
    cluster = start_cluster(worker_count=2, coordinator_count=3)
    history = EtcdHistory(cluster)
    history.write_keys("metadata-0")
    cluster.run_command("cluster", "stop", "metadata-1")
    used_bytes = sum(path.stat().st_size for path in cluster.get_data_directory("metadata-1").rglob("*"))
    mount_small_disks(cluster, ["metadata-1"], str(used_bytes + (100 << 20)))
    history.check_member("metadata-1")
