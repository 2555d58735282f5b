"""The operator's commands with slow name lookups or a silent coordinator."""

import subprocess
import sys
import time

import pytest
from faults.network import has_network_namespaces
from test_named_hosts import run_script, start_machines  # noqa: F401

# Answers each query after 2 s. The arguments are pairs of a name and its IPv4 address.
DNS_SERVER = """
import socket, socketserver, sys, time

class Handler(socketserver.DatagramRequestHandler):
    def handle(self):
        query = self.rfile.read()
        question = query[12 : query.index(0, 12) + 5]
        address = sys.argv[sys.argv.index(question[1 : 1 + question[0]].decode() + ".test") + 1]
        time.sleep(2)
        header = query[:2] + bytes.fromhex("8180 0001 0001 0000 0000")
        self.wfile.write(header + question + bytes.fromhex("c00c 0001 0001 00000000 0004") + socket.inet_aton(address))

server = socketserver.ThreadingUDPServer(("127.0.0.1", 53), Handler)
print("ready", flush=True)
server.serve_forever()
"""


@pytest.mark.skipif(not has_network_namespaces(), reason="network namespaces are not available")
def test_status_shows_healthy_processes_despite_slow_lookups(start_machines):  # noqa: F811
    administrator, hosts, _ = start_machines(is_ipv6=False)
    administrator.wait_until_healthy()
    (path := administrator.create_path()).write_text("nameserver 127.0.0.1\n")
    run_script(administrator, f"mount --bind {path} /etc/resolv.conf")
    administrator.write_hosts([])
    records = [field for host in hosts for field in (host.name, host.ip_address)]
    command = [*administrator.command_prefix, sys.executable, "-c", DNS_SERVER, *records]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout.readline() == b"ready\n"
            administrator.timeout_seconds = 60
            administrator.wait_until_healthy()  # Each `cluster status` is a new process, without cached addresses.
        finally:
            server.kill()


def test_recover_does_not_wait_for_a_silent_coordinator(start_cluster):
    cluster = start_cluster(worker_count=2, coordinator_count=3)
    cluster.wait_until_healthy()
    index = int(cluster.wait_for_leader() == "coordinator-0")
    cluster.pause_process(f"coordinator-{index}")
    (cluster.cluster_directory / "leader-hint").write_text(str(index))
    start_time = time.monotonic()
    assert not cluster.run_json("cluster", "recover", "--force")["was_rebuilt"]
    assert time.monotonic() - start_time < 60  # The response timeout of the recovery request.
