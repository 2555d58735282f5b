"""Exports compete for one prefix while their requests fail, repeat, and take effect after the lock has expired.

TERCET_EXPORT_SEEDS=FIRST:END selects other schedules.
"""

import contextlib
import json
import random
import threading
import time

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
import test_bucket_requests
from support.commands import try_finish_command
from support.exports import MANIFEST_NAME, store_sort
from support.s3_proxy import make_error_response
from test_bucket_requests import use_proxy
from test_export_loss_schedules import SEEDS
from test_object_storage import JOB, ROW_COUNT, count_listed_rows, generate_rows

# In this cluster, a lock expires as soon as another export requests it.
minio, url, cluster = test_bucket_requests.minio, test_bucket_requests.url, test_bucket_requests.cluster
ROUND_COUNT = 2
SITE_COUNTS = [1, 2, 3, 4]  # Each export has the rows of that many sites.


class RequestSchedule:
    """Applies one write at a time, and checks the manifest after each."""

    def __init__(self, minio, url, seed):
        self.minio, self.url, self.generator = minio, url, random.Random(seed)
        self.lock = threading.RLock()
        self.late_requests, self.violations = [], []
        self.manifest_text, self.published_job_ids = None, []
        self.delayed_count = 0

    def check_manifest(self):
        selector = pyarrow.fs.FileSelector(self.url.removeprefix("s3://"), allow_not_found=True, recursive=True)
        entries = self.minio.file_system.get_file_info(selector)
        sizes = {entry.path[len(selector.base_dir) + 1 :]: entry.size for entry in entries if entry.is_file}
        if MANIFEST_NAME not in sizes:
            assert self.manifest_text is None, "the manifest was deleted"
            return
        text = self.minio.read_object(f"{self.url}/{MANIFEST_NAME}")
        manifest = json.loads(text)
        assert all(sizes.get(part["file"]) == part["size_bytes"] for part in manifest["parts"]), (manifest, sizes)
        if text == self.manifest_text:
            return
        assert self.manifest_text is None or manifest["generation"] >= json.loads(self.manifest_text)["generation"]
        self.manifest_text = text
        self.published_job_ids.append(manifest["job_id"])
        self.check_rows()

    def check_rows(self):
        manifest, rows = json.loads(self.manifest_text), generate_rows(ROW_COUNT).to_pylist()
        contents = (self.minio.read_object(f"{self.url}/{part['file']}") for part in manifest["parts"])
        keys = [key for content in contents for key in pq.read_table(pa.BufferReader(content))["key"].to_pylist()]
        site_count = int(manifest["parameters"]["where"].split()[-1])
        assert sorted(keys) == sorted(row["key"] for row in rows if row["site"] < site_count)

    def apply_request(self, request):
        if request.method in ("GET", "HEAD"):
            return request.forward_to_server()
        with self.lock:
            response = request.forward_to_server()
            try:
                self.check_manifest()
            except (AssertionError, OSError) as error:
                self.violations.append((request.method, request.path, error))
            return response

    def apply_late_requests(self, count):
        with self.lock:
            for _ in range(min(count, len(self.late_requests))):
                self.apply_request(self.late_requests.pop(self.generator.randrange(len(self.late_requests))))

    def handle_request(self, request):
        is_write = request.method not in ("GET", "HEAD")
        with self.lock:
            (fault,) = self.generator.choices(["none", "error", "lost_response", "delay", "pause"], [80, 4, 4, 8, 4])
            pause_seconds = self.generator.uniform(0, 0.5)
            error = self.generator.choice(
                [None, make_error_response(500, "InternalError"), make_error_response(503, "SlowDown")]
            )
            if self.generator.random() < 0.05:
                self.apply_late_requests(1)
            # The server can also receive a second copy of a request that has succeeded.
            if is_write and (fault == "delay" or self.generator.random() < 0.3):
                self.late_requests.append(request)
                self.delayed_count += 1
        if fault in ("error", "delay"):
            return error
        if fault == "pause":
            time.sleep(pause_seconds)
        response = self.apply_request(request)
        return error if fault == "lost_response" else response


@pytest.mark.parametrize("seed", SEEDS)
def test_the_manifest_always_lists_one_whole_export(cluster, minio, url, seed):
    generator, schedule = random.Random(seed), RequestSchedule(minio, url, seed)
    jobs = [
        JOB | {"where": f"site < {count}"} | ({"partition_by": ["site"]} if generator.random() < 0.5 else {})
        for count in SITE_COUNTS
    ]
    reports = [store_sort(cluster, job) for job in jobs]

    def start_export(report):
        return cluster.start_command("export", report["job_id"], "--output", url)

    for _ in range(ROUND_COUNT):
        with use_proxy(cluster, minio, schedule.handle_request), contextlib.ExitStack() as stack:
            first_index, processes = len(schedule.published_job_ids), []
            for report in generator.choices(reports, k=3):
                processes.append((report, stack.enter_context(start_export(report))))
                time.sleep(generator.expovariate(1))
                if generator.random() < 0.3:
                    generator.choice(processes)[1].kill()
            for report, process in processes:
                result = try_finish_command(process, 120)
                print(result.returncode, result.stderr)
                assert result.returncode != 0 or report["job_id"] in schedule.published_job_ids[first_index:]

        # The last export has no competitor, but the earlier ones' requests arrive during it and afterwards.
        def handle_request(request):
            schedule.apply_late_requests(int(generator.random() < 0.5))
            return schedule.apply_request(request)

        report = generator.choice(reports)
        with use_proxy(cluster, minio, handle_request):
            cluster.finish_command(start_export(report))
        manifest_text = schedule.manifest_text
        schedule.apply_late_requests(len(schedule.late_requests) // 2)
        assert schedule.violations == []
        assert (schedule.published_job_ids[-1], schedule.manifest_text) == (report["job_id"], manifest_text)
        schedule.check_rows()
        assert count_listed_rows(minio, url) == report["result"]["record_count"], minio.list_names(url)
    schedule.apply_late_requests(len(schedule.late_requests))
    assert (schedule.violations, schedule.manifest_text) == ([], manifest_text)
    assert count_listed_rows(minio, url) == report["result"]["record_count"], minio.list_names(url)
    assert schedule.delayed_count > 0
