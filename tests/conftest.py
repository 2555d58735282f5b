import contextlib
import os
import shutil
import signal
import socket
from pathlib import Path

import pytest
from support.cluster import Cluster
from support.deployment import Deployment
from support.minio import set_aws_environment

pytest_plugins = ["support.open_bugs", "support.scheduling"]
module_clusters = []  # Those that the current module's tests share.
# A shell's background job ignores SIGINT, and the programs that the tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)


@contextlib.contextmanager
def manage_clusters(create_directory, clusters):
    with contextlib.ExitStack() as stack:

        def start_cluster(worker_count=3, memory="64MiB", thread_count=1, coordinator_count=1, options=()):
            cluster = Cluster(create_directory())
            clusters.append(cluster)
            stack.callback(clusters.remove, cluster)
            stack.callback(cluster.close_cluster)
            cluster.start_cluster(worker_count, memory, thread_count, "--coordinators", coordinator_count, *options)
            cluster.get_status()
            return cluster

        yield start_cluster


@pytest.fixture(scope="session", autouse=True)
def confine_bucket_requests():
    """Send the S3 requests of a test without its own server to a loopback port that refuses them."""
    with socket.socket() as reservation, pytest.MonkeyPatch.context() as monkeypatch:
        reservation.bind(("127.0.0.1", 0))
        set_aws_environment(monkeypatch, f"127.0.0.1:{reservation.getsockname()[1]}")
        yield


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts a cluster, which is stopped after the test."""
    with manage_clusters(lambda: tmp_path / f"cluster-{len(list(tmp_path.glob('cluster-*')))}", []) as function:
        yield function


@pytest.fixture(scope="module", autouse=True)
def remove_module_directories(request, tmp_path_factory):
    """Delete what a module's fixtures have written, unless one of its tests failed."""
    earlier_paths, earlier_failure_count = set(tmp_path_factory.getbasetemp().iterdir()), request.session.testsfailed
    yield
    if request.session.testsfailed == earlier_failure_count:
        for path in set(tmp_path_factory.getbasetemp().iterdir()) - earlier_paths:
            shutil.rmtree(path, ignore_errors=True)


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """A function that starts a cluster, which is stopped after the module's last test."""
    with manage_clusters(lambda: tmp_path_factory.mktemp("cluster"), module_clusters) as function:
        yield function


@pytest.hookimpl(trylast=True)
def pytest_runtest_teardown(item):
    """End the module's fixtures after a fault in a shared cluster, so that the next test gets new ones."""
    if any(cluster.has_injected_fault for cluster in module_clusters):
        item.session._setupstate.teardown_exact(None)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Three workers of 64 MiB that a module's tests share. Use distinct dataset names."""
    return start_module_cluster()


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    yield deployment
    for host in deployment.hosts.values():
        host.close_cluster()


@pytest.fixture(scope="session")
def samples_directory():
    """Third-party sample files, which are not in the repository."""
    directory = os.environ.get("TERCET_SAMPLES_DIRECTORY")
    if not directory:
        pytest.skip("TERCET_SAMPLES_DIRECTORY is not set")
    return Path(directory).resolve()
