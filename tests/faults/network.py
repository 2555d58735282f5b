"""A cluster in a private network namespace, where nftables drops the packets of a partition."""

import contextlib
import functools
import os
import re
import subprocess
import uuid
from pathlib import Path

from support.cluster import Cluster

CREATE_NAMESPACE = ["unshare", "--map-root-user", "--net", "sh", "-c"]
TOOL_ENVIRONMENT = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}


@functools.cache
def has_network_namespaces():
    """Return whether this user can create a network namespace with a packet filter."""
    try:
        command = [*CREATE_NAMESPACE, "ip link set lo up && nft add table ip probe"]
        return subprocess.run(command, env=TOOL_ENVIRONMENT, capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


@functools.cache
def has_traffic_control():
    """Return whether this user can also limit rates in such a namespace."""
    script = (
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 1mbit"
        " && tc qdisc add dev lo parent 1:1 bfifo && tc filter add dev lo parent 1: u32 match u8 0 0 flowid 1:1"
    )
    return (
        has_network_namespaces()
        and subprocess.run([*CREATE_NAMESPACE, script], env=TOOL_ENVIRONMENT, capture_output=True).returncode == 0
    )


def list_local_ports(pid):
    """Return the local ports of the TCP connections that `pid` opened from 127.0.0.1."""
    sockets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(path))
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return {int(row[1][9:], 16) for row in rows if f"socket:[{row[9]}]" in sockets and row[1].startswith("0100007F")}


def format_set(values):
    return "{" + ", ".join(map(str, values)) + "}"


class IsolatedCluster(Cluster):
    """Each process has its own loopback address. Clients, and etcd's outgoing connections, use 127.0.0.1."""

    namespace_options = ("--net",)

    def __init__(self, directory):
        super().__init__(directory)
        script = "ip link set lo up && echo ready && exec cat"
        self.namespace_holder = subprocess.Popen(
            ["unshare", "--map-root-user", *self.namespace_options, "sh", "-c", script],
            env=TOOL_ENVIRONMENT,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self.namespace_holder.stdout.readline() == b"ready\n"
        target = f"--target={self.namespace_holder.pid}"
        self.command_prefix = ["nsenter", target, "-U", *self.namespace_options, "--preserve-credentials"]

    def build_command(self, *arguments):
        return self.command_prefix + super().build_command(*arguments)

    def close_cluster(self):
        try:
            super().close_cluster()
        finally:
            self.namespace_holder.communicate()

    def get_host(self, process_id):
        return self.known_processes[process_id]["address"].rpartition(":")[0]

    def run_script(self, command, script):
        subprocess.run([*self.command_prefix, *command], input=script.encode(), env=TOOL_ENVIRONMENT, check=True)

    def run_nft(self, script):
        self.run_script(["nft", "-f", "-"], script)

    @contextlib.contextmanager
    def limit_rates(self, queues, bits_per_second, queue_bytes):
        """Each of `queues` lists the pairs of source and destination hosts whose packets share one link."""
        self.run_script(["ip", "-batch", "-"], "link set lo mtu 1500\n")
        lines = ["qdisc add dev lo root handle 1: htb"]
        for index, host_pairs in enumerate(queues, 1):
            lines.append(f"class add dev lo parent 1: classid 1:{index} htb rate {bits_per_second}bit quantum 1514")
            lines.append(f"qdisc add dev lo parent 1:{index} bfifo limit {queue_bytes}")
            lines += [
                f"filter add dev lo parent 1: u32 match ip src {source} match ip dst {target} flowid 1:{index}"
                for source, target in host_pairs
            ]
        self.run_script(["tc", "-batch", "-"], "\n".join(lines) + "\n")
        try:
            yield
        finally:
            self.run_script(["tc", "-batch", "-"], "qdisc del dev lo root\n")

    def read_leader_log(self):
        return (self.cluster_directory / f"logs/{self.wait_for_leader()}.log").read_text()

    def list_isolated_workers(self):
        states = dict(re.findall(r"worker_isolation_changed worker=(\S+) is_isolated=(\w+)", self.read_leader_log()))
        return {worker_id for worker_id, state in states.items() if state == "true"}

    @contextlib.contextmanager
    def drop_packets(self, conditions):
        """Drop each arriving packet that matches one of the nftables `conditions`. The sender sees no error."""
        table = f"ip partition_{uuid.uuid4().hex}"
        rules = "".join(f"{condition} drop\n" for condition in conditions)
        self.run_nft(f"table {table} {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n")
        try:
            yield
        finally:
            self.run_nft(f"delete table {table}\n")

    def partition_process(self, process_id, peer_ids, direction):
        """Cut what `process_id` sends to its peers ("out"), receives from them ("in"), or "both".

        If `peer_ids` is None, the peers are every other process and the clients.
        """
        host = self.get_host(process_id)
        peers = format_set(map(self.get_host, peer_ids)) if peer_ids else f"!= {host}"
        outgoing, incoming = [f"ip saddr {host} ip daddr {peers}"], [f"ip daddr {host} ip saddr {peers}"]
        if self.known_processes[process_id]["role"] == "metadata" and not peer_ids:
            # A new connection of etcd cannot be attributed to a member, so none may open to another member's peers.
            ports = format_set(list_local_ports(self.get_pid(process_id)) or [1])
            members = [process for process in self.known_processes.values() if process["role"] == "metadata"]
            listeners = format_set(member["addresses"][-1].replace(":", " . ") for member in members)
            outgoing += [f"ip saddr 127.0.0.1 tcp sport {ports}"]
            outgoing += [f"ip saddr 127.0.0.1 ip daddr . tcp dport {listeners} tcp flags == syn"]
            incoming += [f"ip daddr 127.0.0.1 tcp dport {ports}"]
        return self.drop_packets({"out": outgoing, "in": incoming, "both": outgoing + incoming}[direction])
