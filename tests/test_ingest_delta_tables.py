"""The directory of a Delta Lake table is ingested only if all its files are current."""

from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_ingest_misreads import format_lines

PATHS = ["site=a b+c%3A/part-0.parquet", "site=a b+c%3A/part-1.parquet"]
FIRST_FILE, SECOND_FILE = ({"path": quote(path, safe="/=+")} for path in PATHS)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def write_delta_table(cluster, commits):
    """Return the table's directory, its parent, its partition and a link to that."""
    directory = cluster.create_path() / "table"
    (directory / "_delta_log").mkdir(parents=True)
    partition_directory = (directory / PATHS[0]).parent
    partition_directory.mkdir()
    for index, path in enumerate(PATHS):
        pq.write_table(pa.table({"n": [index]}), directory / path)
    for version, actions in enumerate([[{"add": FIRST_FILE}], *commits]):
        (directory / f"_delta_log/{version:020}.json").write_text(format_lines({"commitInfo": {}}, *actions))
    link_path = cluster.create_path()
    link_path.symlink_to(partition_directory)
    return [directory, f"{directory}/", directory.parent, partition_directory, link_path]


@pytest.mark.parametrize(
    "commits",
    [
        [[{"add": SECOND_FILE}, {"remove": FIRST_FILE}]],
        [
            [{"add": SECOND_FILE}],
            [{"remove": FIRST_FILE}, {"add": FIRST_FILE | {"deletionVector": {"cardinality": 1}}}],
        ],
        [],
    ],
    ids=["overwritten", "deletion_vector", "uncommitted"],
)
def test_a_file_that_is_not_current_is_refused(cluster, commits):
    for directory in write_delta_table(cluster, commits):
        assert "_delta_log" in cluster.run_command("ingest", "table", directory, "--dry-run", expected_status=2).stderr


@pytest.mark.parametrize(
    "commits",
    [
        [[{"add": SECOND_FILE | {"deletionVector": None}}]],
        [[{"add": SECOND_FILE}, {"remove": FIRST_FILE}], [{"add": FIRST_FILE}]],
    ],
    ids=["appended", "restored"],
)
def test_a_table_of_current_files_is_read(cluster, commits):
    for directory in write_delta_table(cluster, commits):
        assert cluster.run_json("ingest", "table", directory, "--dry-run")["record_count"] == 2
