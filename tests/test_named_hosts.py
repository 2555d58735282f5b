"""Hosts that are listed by name, each with its own network namespace and /etc/hosts."""

import contextlib
import shutil
import subprocess

import pytest
from faults.network import TOOL_ENVIRONMENT, IsolatedCluster, has_network_namespaces
from support.cluster import Cluster, read_process_state, wait_until
from support.open_bugs import mark_open_bug, raise_as_bug
from support.storage import assert_dataset_equals, generate_rows, ingest_rows

pytestmark = pytest.mark.skipif(not has_network_namespaces(), reason="network namespaces are not available")
HOST_NAMES = ["node-0.test", "node-1.test", "node-2.test"]
HOSTS_FILE_BYTES = 512
TABLE = generate_rows(200, seed=1)


class Machine(Cluster):
    """A machine on the bridge in the namespace of `network`. Like Debian, it maps its own name to 127.0.1.1."""

    def __init__(self, network, index, name, is_ipv6):
        super().__init__(network.directory / f"machine-{index}")
        self.name = name
        self.ip_address = f"fd00::{index + 1}" if is_ipv6 else f"192.0.2.{index + 1}"
        (self.directory / "hosts").touch()
        self.write_hosts([])
        script = f"mount --bind {self.directory}/hosts /etc/hosts && ip link set lo up && echo ready && exec cat"
        self.namespace_holder = subprocess.Popen(
            [*network.command_prefix, "unshare", "--net", "--mount", "sh", "-c", script],
            env=TOOL_ENVIRONMENT,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.namespace_holder.stdout.readline() == b"ready\n"
        pid = self.namespace_holder.pid
        self.command_prefix = ["nsenter", f"--target={pid}", "-U", "-n", "-m", "--preserve-credentials"]
        run_script(network, f"ip link add port{index} type veth peer name eth0 netns {pid}")
        run_script(network, f"ip link set port{index} master bridge0 up")
        suffix = "/64 nodad" if is_ipv6 else "/24"
        run_script(self, f"ip link set eth0 up && ip address add {self.ip_address}{suffix} dev eth0")

    def write_hosts(self, machines):
        lines = [f"127.0.1.1 {self.name}\n"]
        lines += [f"{machine.ip_address} {machine.name}\n" for machine in machines if machine.name != self.name]
        self.overwrite_hosts_file("".join(lines))

    def overwrite_hosts_file(self, text):
        """Write a fixed size in place: a bind mount ignores a rename, and a truncation fails concurrent lookups."""
        with (self.directory / "hosts").open("r+") as file:
            file.write(text.ljust(HOSTS_FILE_BYTES, "\n"))

    def build_command(self, *arguments):
        return self.command_prefix + super().build_command(*arguments)

    def install_host(self, administrator):
        shutil.copytree(administrator.cluster_directory / "hosts" / self.name, self.cluster_directory)
        self.run_command("cluster", "up")

    def close_cluster(self):
        try:
            if self.name in HOST_NAMES:
                super().close_cluster()
        finally:
            self.namespace_holder.communicate()


def run_script(machine, script):
    subprocess.run([*machine.command_prefix, "sh", "-c", script], env=TOOL_ENVIRONMENT, check=True)


@pytest.fixture
def start_machines(tmp_path):
    """A function that deploys HOST_NAMES. It returns the administrator's machine, the hosts and a spare node-1.test."""
    with contextlib.ExitStack() as stack:
        network = IsolatedCluster(tmp_path)
        stack.callback(network.close_cluster)
        run_script(network, "ip link add bridge0 type bridge && ip link set bridge0 up")

        def deploy_hosts(is_ipv6):
            machines = []
            for index, name in enumerate(["administrator.test", *HOST_NAMES, HOST_NAMES[1]]):
                machines.append(Machine(network, index, name, is_ipv6))
                stack.callback(machines[-1].close_cluster)
            administrator, *hosts, spare = machines
            for machine in machines:
                machine.write_hosts(hosts)
            (host_list := administrator.create_path()).write_text("\n".join(HOST_NAMES))
            administrator.run_command("cluster", "init", host_list, "--memory", "64MiB", "--threads", 1)
            for host in hosts:
                host.install_host(administrator)
            administrator.run_command("cluster", "wait", "--timeout", 120)
            ingest_rows(administrator, "events", TABLE)
            return administrator, hosts, spare

        yield deploy_hosts


def test_hosts_with_only_ipv6_names_form_a_cluster(start_machines):
    administrator, _, _ = start_machines(is_ipv6=True)
    assert_dataset_equals(administrator, "events", [TABLE])


@pytest.mark.parametrize("is_rebooted", [True, False])
def test_a_replaced_host_that_returns_stops(start_machines, is_rebooted):
    administrator, hosts, replacement = start_machines(is_ipv6=False)
    replaced = hosts[1]
    pid_paths = [replaced.cluster_directory / f"run/{role}-1.pid" for role in ("worker", "coordinator", "metadata")]
    pids = [int(path.read_text().split()[0]) for path in pid_paths]
    if is_rebooted:
        replaced.stop_cluster()
    else:
        run_script(replaced, "ip link set eth0 down")
    hosts[1] = replacement
    for machine in [administrator, *hosts]:
        machine.write_hosts(hosts)
    replacement.install_host(administrator)
    administrator.wait_until_healthy()

    if is_rebooted:  # The command fails, unless the coordinators are busy with other probes.
        replaced.run_command("cluster", "up", expected_status=None)
        pids = [int(path.read_text().split()[0]) for path in pid_paths if path.exists()]
    else:
        run_script(replaced, "ip link set eth0 up")
    wait_until(lambda: not any(map(read_process_state, pids)), "the processes of the replaced machine exit")
    assert any("has been replaced" in path.read_text() for path in replaced.cluster_directory.glob("logs/*.log"))
    administrator.wait_until_healthy()
    assert_dataset_equals(administrator, "events", [TABLE])


def count_displacements(start_machines, restarts_coordinators):
    """Return how often a leader loses worker-1 after its replaced host has reconnected."""
    administrator, hosts, replacement = start_machines(is_ipv6=False)
    replaced = hosts[1]
    pid = int((replaced.cluster_directory / "run/worker-1.pid").read_text().split()[0])
    run_script(replaced, "ip link set eth0 down")
    assign_name(administrator, hosts, replacement)
    replacement.install_host(administrator)
    for index, host in enumerate([hosts[0], replacement, hosts[2]] * restarts_coordinators):
        for verb in ("stop", "start"):
            host.run_command("cluster", verb, f"coordinator-{index}")
    administrator.wait_until_healthy()

    def count_worker_losses():
        paths = [path for host in hosts for path in host.cluster_directory.glob("logs/coordinator-*.log")]
        return sum(path.read_text().count("worker=worker-1 state=down") for path in paths)

    loss_count = count_worker_losses()
    run_script(replaced, "ip link set eth0 up")
    wait_until(lambda: not read_process_state(pid), "the worker of the replaced machine exits")
    return count_worker_losses() - loss_count


def test_a_replaced_host_that_reconnects_does_not_displace_its_replacement(start_machines):
    assert count_displacements(start_machines, restarts_coordinators=False) == 0


@mark_open_bug("a new leader does not know the replaced incarnations", is_strict=False)
def test_a_replaced_host_does_not_displace_its_replacement_under_a_new_leader(start_machines):
    displacement_count = count_displacements(start_machines, restarts_coordinators=True)
    with raise_as_bug():
        assert displacement_count == 0


def test_a_name_that_leads_to_another_host_stops_no_process(start_machines):
    administrator, hosts, _ = start_machines(is_ipv6=False)
    hosts[2].run_command("cluster", "stop", "worker-2")
    for host in hosts[:2]:
        path = host.directory / "hosts"
        host.overwrite_hosts_file(path.read_text().replace(hosts[2].ip_address, hosts[1].ip_address))
    hosts[2].run_command("cluster", "start", "worker-2")  # A starting process checks its address.
    for host in hosts:
        host.write_hosts(hosts)
    administrator.wait_until_healthy()
    assert "has been replaced" not in (hosts[2].cluster_directory / "logs/worker-2.log").read_text()
    assert_dataset_equals(administrator, "events", [TABLE])


def assign_name(administrator, hosts, machine):
    """Resolve node-1.test to `machine` everywhere."""
    hosts[1] = machine
    for other in [administrator, *hosts]:
        other.write_hosts(hosts)


def wait_until_address_is_stored(hosts):
    """The processes of node-1.test ask coordinator-2 first."""
    path = hosts[2].cluster_directory / "data/coordinator-2/host_addresses" / hosts[1].name
    wait_until(lambda: path.exists() and path.read_text().split()[-1] == hosts[1].ip_address, f"{path} is current")


@pytest.mark.parametrize("nonlocal_bind_family", [None, "ipv4", "ipv6"])
def test_a_replaced_host_stops_while_its_replacement_is_down(start_machines, nonlocal_bind_family):
    administrator, hosts, replacement = start_machines(is_ipv6=nonlocal_bind_family == "ipv6")
    replaced = hosts[1]
    if nonlocal_bind_family:  # The setting belongs to the machine's network namespace.
        run_script(replaced, f"echo 1 > /proc/sys/net/{nonlocal_bind_family}/ip_nonlocal_bind")
    wait_until_address_is_stored(hosts)
    replaced.stop_cluster()
    assign_name(administrator, hosts, replacement)
    replacement.install_host(administrator)
    administrator.wait_until_healthy()
    wait_until_address_is_stored(hosts)
    replacement.stop_cluster()
    for action in ("stop", "start"):
        hosts[2].run_command("cluster", action, "coordinator-2")
    for process_id in ("worker-1", "coordinator-1", "metadata-1"):
        config_path = replaced.cluster_directory / f"config/{process_id}.json"
        command = [*replaced.command_prefix, replaced.program.with_name("tercet-server"), config_path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        assert result.returncode != 0 and "has been replaced" in result.stderr

    assign_name(administrator, hosts, replaced)
    replaced.run_command("cluster", "up")
    administrator.wait_until_healthy()
    assert_dataset_equals(administrator, "events", [TABLE])


def test_a_replaced_host_does_not_start_while_the_coordinators_probe_others(start_machines):
    administrator, hosts, replacement = start_machines(is_ipv6=False)
    replaced = hosts[1]
    replaced.stop_cluster()
    assign_name(administrator, hosts, replacement)
    replacement.install_host(administrator)
    administrator.wait_until_healthy()
    wait_until_address_is_stored(hosts)
    busy_paths = [host.set_failpoint("probe.busy", "enable") for host in hosts]
    retry_path = replaced.set_failpoint("probe.before_retry", "once enable")
    (log_path := replaced.cluster_directory / "logs/metadata-1.log").write_text("")
    replaced.start_command("cluster", "start", "metadata-1")
    wait_until(lambda: not retry_path.exists() or "member_state" in log_path.read_text(), "it retries or starts")
    for path in busy_paths:
        path.unlink()
    wait_until(lambda: "has been replaced" in log_path.read_text(), "the replaced supervisor exits")
    assert "member_state" not in log_path.read_text()


def test_a_name_that_leads_to_a_silent_machine_stops_neither_a_host_nor_its_replacement(start_machines):
    administrator, hosts, replacement = start_machines(is_ipv6=False)
    original = hosts[1]
    wait_until_address_is_stored(hosts)
    original.run_command("cluster", "stop", "worker-1")
    assign_name(administrator, hosts, replacement)
    original.run_command("cluster", "start", "worker-1")
    assign_name(administrator, hosts, original)
    original.stop_cluster()
    replacement.write_hosts(hosts)
    replacement.install_host(administrator)
    assign_name(administrator, hosts, replacement)
    administrator.wait_until_healthy()
    for machine in (original, replacement):
        assert "has been replaced" not in (machine.cluster_directory / "logs/worker-1.log").read_text()
    assert_dataset_equals(administrator, "events", [TABLE])


def test_silent_dns_for_a_dead_leader_does_not_block_the_takeover(start_machines):
    administrator, hosts, _ = start_machines(is_ipv6=False)
    failed_host = hosts.pop(int(administrator.wait_for_leader().removeprefix("coordinator-")))
    for machine in [administrator, *hosts]:
        # Each lookup takes 300 s, because the machine's own firewall drops the queries.
        (path := machine.create_path()).write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
        rules = "table ip dns { chain input { type filter hook input priority 0; udp dport 53 drop; }; }"
        run_script(machine, f"nft '{rules}' && mount --bind {path} /etc/resolv.conf")
        machine.write_hosts(hosts)
    failed_host.stop_cluster()
    table = generate_rows(200, seed=2)
    ingest_rows(administrator, "events", table)
    assert_dataset_equals(administrator, "events", [TABLE, table])


@pytest.mark.parametrize("is_cold_start", [True, False])
def test_a_forced_recovery_restores_an_empty_member_while_a_lost_host_has_no_address(start_machines, is_cold_start):
    administrator, hosts, _ = start_machines(is_ipv6=False)
    report = administrator.run_batch([{"name": "count", "kind": "totals", "dataset": "events"}])
    hosts[0].stop_cluster()
    for machine in [administrator, *hosts]:
        machine.write_hosts(hosts[1:])
    table = generate_rows(200, seed=2)
    ingest_rows(administrator, "events", table)
    hosts[1].run_command("cluster", "stop", "metadata-1")
    shutil.rmtree(hosts[1].cluster_directory / "data/metadata-1")
    if is_cold_start:
        hosts[2].stop_cluster()
    for host in hosts[1:]:
        host.run_command("cluster", "up")
    administrator.run_command("cluster", "recover", "--force")
    assert_dataset_equals(administrator, "events", [TABLE, table])

    for machine in [administrator, *hosts]:
        machine.write_hosts(hosts)
    hosts[0].run_command("cluster", "up")
    administrator.wait_until_healthy()
    (job,) = administrator.run_json("batch", "show", report["batch_id"])["jobs"]  # Only etcd's log has the result.
    assert job["result"] == report["jobs"][0]["result"]


def test_a_forced_recovery_restores_an_empty_member_that_alone_cannot_resolve_a_lost_host(start_machines):
    administrator, hosts, _ = start_machines(is_ipv6=False)
    hosts[0].stop_cluster()
    hosts[1].write_hosts(hosts[1:])
    ingest_rows(administrator, "events", generate_rows(200, seed=2))
    hosts[1].run_command("cluster", "stop", "metadata-1")
    shutil.rmtree(hosts[1].cluster_directory / "data/metadata-1")
    hosts[1].run_command("cluster", "up")
    with administrator.start_command("cluster", "recover", "--force") as process:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=30)
        process.kill()
    assert process.returncode == 0


def test_a_forced_recovery_succeeds_while_lookups_of_a_lost_host_time_out(start_machines):
    def start_with_silent_name_server(is_ipv6):
        administrator, hosts, spare = start_machines(is_ipv6=is_ipv6)
        for machine in [administrator, *hosts]:
            (path := machine.create_path()).write_text("nameserver 127.0.0.1\n")
            rules = "table ip dns { chain input { type filter hook input priority 0; udp dport 53 drop; }; }"
            run_script(machine, f"nft '{rules}' && mount --bind {path} /etc/resolv.conf")
        return administrator, hosts, spare

    test_a_forced_recovery_restores_an_empty_member_while_a_lost_host_has_no_address(
        start_with_silent_name_server, is_cold_start=True
    )
