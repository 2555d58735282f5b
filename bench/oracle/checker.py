import hashlib
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow as pa

from bench.oracle import sorted_output, statistics
from bench.oracle.dataset import Dataset, Source, count_records
from bench.oracle.mismatch import MismatchError, check_condition, check_equal
from bench.values import Document, Schema

ComputeFunction = Callable[[Dataset, Document], Document]
CheckFunction = Callable[[Dataset, Document, Document, Document], None]

JOB_KINDS: dict[str, tuple[ComputeFunction, CheckFunction]] = {
    "sort": (sorted_output.compute_sort, sorted_output.check_sort),
    "percentiles": (statistics.compute_percentiles, statistics.check_percentiles),
    "ranks": (statistics.compute_ranks, statistics.check_exact_fields),
    "f2": (statistics.compute_f2, statistics.check_estimate),
    "distinct": (statistics.compute_distinct, statistics.check_estimate),
    "heavy_hitters": (statistics.compute_heavy_hitters, statistics.check_heavy_hitters),
    "components": (statistics.compute_components, statistics.check_exact_fields),
}
CONCURRENT_JOB_COUNT = 4
CACHE_VERSION = 2  # Increment it when the computation of an expected value changes.
# These do not affect an expected value.
SCHEDULING_FIELDS = {"name", "rounds", "seed", "delta", "deadline_seconds", "priority", "plan"}


def compute_digest(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:32]


class Oracle:
    """Checks the reports of `tercet run --json`. Not thread-safe.

    With `cache_directory`, the expected values for datasets of Parquet files are kept between processes.
    """

    def __init__(self, cache_directory: Path | None = None) -> None:
        self.cache_directory = cache_directory
        self.datasets: dict[str, Dataset] = {}
        self.record_counts: dict[str, int] = {}
        self.versions: dict[str, str] = {}
        self.expected_values: dict[str, Document] = {}

    def set_dataset(self, name: str, schema: Schema, source: Source) -> None:
        """Define all records of the dataset `name`: an Arrow table or Parquet files, with a `sign` column."""
        self.datasets[name] = Dataset(schema, source)
        self.record_counts[name] = count_records(source)
        self.versions.pop(name, None)
        self.expected_values.clear()
        if not isinstance(source, pa.Table):
            files = sorted((str(path.resolve()), path.stat().st_size, path.stat().st_mtime_ns) for path in source)
            self.versions[name] = compute_digest((CACHE_VERSION, schema, files, duckdb.__version__))

    def compute_cache_key(self, job: Document) -> str:
        fields = sorted(item for item in job.items() if item[0] not in SCHEDULING_FIELDS)
        return compute_digest((self.versions.get(job["dataset"]), fields))

    def compute_expected(self, job: Document) -> Document:
        """Return the exact answer of `job` in canonical form, or {"error": reason} if it must fail."""
        version = self.versions.get(job["dataset"])
        key = self.compute_cache_key(job)
        if key in self.expected_values:
            return self.expected_values[key]
        cache_path = self.cache_directory / f"{key}.json" if self.cache_directory and version else None
        if cache_path and cache_path.exists():
            self.expected_values[key] = json.loads(cache_path.read_text())
        else:
            self.expected_values[key] = JOB_KINDS[job["kind"]][0](self.datasets[job["dataset"]], job)
            if cache_path:
                cache_path.parent.mkdir(parents=True, exist_ok=True)
                cache_path.with_suffix(".tmp").write_text(json.dumps(self.expected_values[key]))
                cache_path.with_suffix(".tmp").replace(cache_path)
        return self.expected_values[key]

    def precompute_expected(self, jobs: list[Document]) -> None:
        with ThreadPoolExecutor(CONCURRENT_JOB_COUNT) as executor:
            list(executor.map(self.compute_expected, {self.compute_cache_key(job): job for job in jobs}.values()))

    def unload_datasets(self) -> None:
        """Free the memory of the loaded tables. Expected values are kept."""
        for dataset in self.datasets.values():
            if dataset.connection is not None:
                dataset.connection.close()
                dataset.connection = None

    def check_result(self, job: Document, result: Document, sort_directory: Path | None = None) -> None:
        """Check a job's `result`, and a sort's exported parts if `sort_directory` is given."""
        dataset, expected = self.datasets[job["dataset"]], self.compute_expected(job)
        check_condition("error" not in expected, f"the job succeeded although {expected.get('error')}")
        JOB_KINDS[job["kind"]][1](dataset, job, result, expected)
        if job["kind"] == "sort" and sort_directory:
            sorted_output.check_sorted_output(dataset, job, result["part_count"], sort_directory, expected)

    def check_job(self, job: Document, report: Document, sort_directory: Path | None = None) -> None:
        """Check one element of a report's `jobs`: its state, snapshot size, rounds and result."""
        expected_state = "failed" if "error" in self.compute_expected(job) else "succeeded"
        check_equal(f"the state (error={report['error']!r})", report["state"], expected_state)
        check_equal("snapshot.record_count", report["snapshot"]["record_count"], self.record_counts[job["dataset"]])
        rounds = report["rounds"]
        check_equal("rounds.budget", rounds["budget"], job.get("rounds", 3))
        check_condition(rounds["used"] <= rounds["budget"], f"rounds={rounds} exceeds its budget")
        if expected_state == "succeeded":
            self.check_result(job, report["result"], sort_directory)
        else:
            check_condition(
                bool(report["error"]) and not report.get("result"), "a failure needs an error and no result"
            )

    def check_batch(self, jobs: list[Document], report: Document, output_directory: Path | None = None) -> None:
        """Check every job of a batch, and the sorts under the `output_directory` of `run --output`."""
        check_equal("the job names", [job["name"] for job in report["jobs"]], [job["name"] for job in jobs])

        def find_problem(job: Document, job_report: Document) -> str | None:
            try:
                self.check_job(job, job_report, output_directory / job["name"] if output_directory else None)
            except MismatchError as error:
                return f"{json.dumps(job)}: {error}"
            return None

        is_precomputed = all(self.compute_cache_key(job) in self.expected_values for job in jobs)
        with ThreadPoolExecutor(CONCURRENT_JOB_COUNT if is_precomputed else 1) as executor:
            problems = list(filter(None, executor.map(find_problem, jobs, report["jobs"])))
        check_condition(not problems, "\n".join([f"{len(problems)} of {len(jobs)} jobs are wrong:", *problems[:20]]))
