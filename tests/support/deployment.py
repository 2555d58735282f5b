"""A cluster from `cluster init`. Each host is a loopback address with a directory of its own."""

import random
import shutil

from support.cluster import Cluster


class Deployment(Cluster):
    def __init__(self, directory):
        super().__init__(directory)
        self.network = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
        self.hosts = {}

    def run_init(self, lines, *options, expected_status=0):
        host_list = self.create_path()
        host_list.write_text("".join(f"{self.network}.{line}\n" for line in lines))
        return self.run_json("cluster", "init", host_list, *options, expected_status=expected_status)

    def copy_host(self, number):
        host = self.hosts.setdefault(number, Cluster(self.directory / f"host-{number}"))
        source_directory = self.cluster_directory / f"hosts/{self.network}.{number}"
        shutil.copytree(source_directory, host.cluster_directory, dirs_exist_ok=True)
        host.program = self.program
        return host

    def start_host(self, number):
        self.copy_host(number).run_command("cluster", "up")
