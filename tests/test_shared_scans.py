"""Jobs that share a scan have the outcomes that they have alone."""

import pytest
from support.data import generate_flows

from bench.oracle import FLOW_SCHEMA

OTHER_JOBS = [
    {"kind": "totals", "group_by": ["protocol"], "sum": ["bytes"]},
    {"kind": "percentiles", "column": "packets", "percentiles": [50]},
    {"kind": "sort", "key": ["bytes"], "columns": ["bytes"]},
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """Scans are shared from 8 MiB per worker on."""
    cluster = start_module_cluster(2, "256MiB", thread_count=2)
    cluster.ingest_table("flows", generate_flows(1_500_000), FLOW_SCHEMA)
    return cluster


@pytest.mark.parametrize("other_job", OTHER_JOBS, ids=lambda job: job["kind"])
@pytest.mark.parametrize("is_descending", [False, True])
def test_a_limited_sort_skips_blocks_that_another_job_reads(cluster, other_job, is_descending):
    limited_job = {"kind": "sort", "key": ["start_time"], "descending": is_descending, "limit": 10}
    jobs = [limited_job | {"where": "dst_port = 443"}, other_job]
    jobs = [job | {"name": f"job-{index}", "dataset": "flows"} for index, job in enumerate(jobs)]
    reports = cluster.run_batch(jobs, cluster.create_path())["jobs"]
    for job, report in zip(jobs, reports, strict=True):
        assert report["result"] == cluster.run_batch([job], cluster.create_path())["jobs"][0]["result"]
