"""A file of a table format is read as the table's log defines it, or refused."""

import json
import random
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_ingest_misreads import format_lines

PATHS = ["site=a b+c%3A/part-0.parquet", "site=a b+c%3A/part-1.parquet"]
FIRST_FILE, SECOND_FILE = ({"path": quote(path, safe="/=+")} for path in PATHS)
FILE_TYPE = pa.struct({"path": pa.string(), "size": pa.int64(), "partitionValues": pa.map_(pa.string(), pa.string())})
PROTOCOL_TYPE = pa.struct({"minReaderVersion": pa.int32(), "readerFeatures": pa.list_(pa.string())})
CHECKPOINT_SCHEMA = pa.schema({"add": FILE_TYPE, "remove": FILE_TYPE, "sidecar": FILE_TYPE, "protocol": PROTOCOL_TYPE})


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def write_values(path, values):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"n": pa.array(values, pa.int64())}), path)
    return path


def write_log_file(directory, name, actions):
    path = directory / "_delta_log" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".json":
        path.write_text(format_lines({"commitInfo": {}}, *actions))
    else:
        pq.write_table(pa.Table.from_pylist(actions, CHECKPOINT_SCHEMA), path)


def create_link(cluster, target):
    path = cluster.create_path() / "link"
    path.parent.mkdir()
    path.symlink_to(target)
    return path


def write_delta_table(cluster, commits):
    """Return the table's directory, its parent, its partition, a link to that, and the link's directory."""
    directory = cluster.create_path() / "table"
    for index, path in enumerate(PATHS):
        partition_directory = write_values(directory / path, [index]).parent
    for version, actions in enumerate([[{"add": FIRST_FILE}], *commits]):
        write_log_file(directory, f"{version:020}.json", actions)
    link_path = create_link(cluster, partition_directory)
    return [directory, f"{directory}/", directory.parent, partition_directory, link_path, link_path.parent]


def read_records(cluster, *paths):
    return cluster.run_json("ingest", "table", *paths, "--dry-run")["records"]


def read_values(cluster, *paths):
    return sorted(record["n"] for record in read_records(cluster, *paths))


def read_error(cluster, *paths):
    return cluster.run_command("ingest", "table", *paths, "--dry-run", expected_status=2).stderr


def make_mapping(physical_name, max_column_id):
    field = {"name": "n", "type": "long", "metadata": {"delta.columnMapping.physicalName": physical_name}}
    configuration = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": str(max_column_id)}
    return {"metaData": {"schemaString": json.dumps({"fields": [field]}), "configuration": configuration}}


CURRENT_VALUES = {
    "appended": ([[{"add": SECOND_FILE | {"deletionVector": None}}]], [0, 1]),
    "restored": ([[{"add": SECOND_FILE}, {"remove": FIRST_FILE}], [{"add": FIRST_FILE}]], [0, 1]),
    "overwritten": ([[{"add": SECOND_FILE}, {"remove": FIRST_FILE}]], [1]),
    "uncommitted": ([], [0]),
    "unused_features": ([[{"protocol": {"minReaderVersion": 3, "readerFeatures": ["deletionVectors"]}}]], [0]),
    "identity_mapping": ([[make_mapping("n", 1)]], [0]),
}


@pytest.mark.parametrize(("commits", "expected"), CURRENT_VALUES.values(), ids=CURRENT_VALUES)
def test_the_latest_version_is_read(cluster, commits, expected):
    for directory in write_delta_table(cluster, commits):
        assert read_values(cluster, directory) == expected


UNSUPPORTED_ACTIONS = {
    "deletion vector": [{"add": FIRST_FILE | {"deletionVector": {"cardinality": 1}}}, {"remove": FIRST_FILE}],
    "part-2.parquet": [{"add": {"path": FIRST_FILE["path"].replace("part-0", "part-2")}}],
    "size=7": [{"add": FIRST_FILE | {"size": 7}}],
    "minReaderVersion=4": [{"protocol": {"minReaderVersion": 4}}],
    "catalogManaged": [{"protocol": {"minReaderVersion": 3, "readerFeatures": ["catalogManaged"]}}],
    "col-1": [make_mapping("col-1", 1)],
    "dropped columns": [make_mapping("n", 2)],
}


@pytest.mark.parametrize("cause", UNSUPPORTED_ACTIONS)
def test_a_table_whose_files_differ_from_its_rows_is_refused(cluster, cause):
    for directory in write_delta_table(cluster, [UNSUPPORTED_ACTIONS[cause]]):
        error = read_error(cluster, directory)
        assert cause in error and "export it as Parquet files" in error


def test_a_shallow_clone_is_refused(cluster):
    source_path = write_values(cluster.create_path() / "source.parquet", [5])
    for uri in (source_path.as_uri(), str(source_path), "s3://bucket/source.parquet"):
        assert "source.parquet" in read_error(cluster, write_delta_table(cluster, [[{"add": {"path": uri}}]])[0])


def test_a_named_or_linked_file_must_be_current(cluster):
    directory = write_delta_table(cluster, CURRENT_VALUES["overwritten"][0])[0]
    removed_path, current_path = (directory / path for path in PATHS)
    link_path = create_link(cluster, removed_path)
    for paths in ([removed_path, current_path], [link_path], [link_path.parent]):
        assert f"table's directory, {directory.resolve()}" in read_error(cluster, *paths)
    assert read_values(cluster, current_path) == read_values(cluster, create_link(cluster, current_path)) == [1]


def test_partition_values_come_from_the_log(cluster):
    values = {"site": "paris", "sign": "-1"}
    directory = write_delta_table(cluster, [[{"add": FIRST_FILE | {"partitionValues": values}}]])[0]
    schema_path = cluster.write_schema({"n": "u64", "site": "string(8)"})
    for path in (directory, directory / PATHS[0], create_link(cluster, directory / PATHS[0])):
        assert read_records(cluster, path, "--schema", schema_path) == [{"n": 0, "site": "paris", "sign": -1}]


@pytest.mark.parametrize("file_columns", [{}, {"release": [9]}], ids=["only_in_log", "also_in_file"])
def test_a_string_partition_keeps_the_text_of_the_log(cluster, file_columns):
    directory, releases = cluster.create_path(), ["1.10", "1.1", "007"]
    schema = {"fields": [{"name": "n", "type": "long"}, {"name": "release", "type": "string"}]}
    write_log_file(directory, f"{0:020}.json", [{"metaData": {"schemaString": json.dumps(schema)}}])
    for index, release in enumerate(releases):
        pq.write_table(pa.table(file_columns | {"n": [index]}), directory / f"{index}.parquet")
        action = {"add": {"path": f"{index}.parquet", "partitionValues": {"release": release}}}
        write_log_file(directory, f"{index + 1:020}.json", [action])
    assert [(record["n"], record["release"]) for record in read_records(cluster, directory)] == [*enumerate(releases)]


@pytest.mark.parametrize("marker", ["_started_123", "_committed_123"])
def test_files_beside_a_commit_marker_are_refused_until_exported(cluster, marker):
    path = write_values(cluster.create_path() / "day=1/part-0.parquet", [1])
    path.with_name(marker).touch()
    for argument in (path, *path.parents[:2]):
        assert "cannot read the Databricks table" in read_error(cluster, argument)
    assert read_values(cluster, path.rename(cluster.create_path(".parquet"))) == [1]


def write_checkpoint(directory, version, layout, actions):
    prefix = f"{version:020}.checkpoint"
    if layout == "single":
        write_log_file(directory, f"{prefix}.parquet", actions)
    elif layout == "parts":
        for index in range(2):
            write_log_file(directory, f"{prefix}.{index + 1:010}.{2:010}.parquet", actions[index::2])
    else:
        write_log_file(directory, "_sidecars/files.parquet", actions)
        write_log_file(directory, f"{prefix}.80a083e8-7026.{layout}", [{"sidecar": {"path": "files.parquet"}}])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("layout", ["single", "parts", "json", "parquet"])
def test_a_checkpoint_replaces_expired_commits(cluster, layout, seed):
    generator = random.Random(f"{layout}{seed}")
    directory = cluster.create_path()
    files = [
        {"path": f"{n}.parquet", "size": write_values(directory / f"{n}.parquet", [n]).stat().st_size}
        | {"partitionValues": {"square": str(n * n)}}
        for n in range(8)
    ]
    current = {0}
    for version in range(6):
        toggled = set(generator.sample(range(1, 8), 3))
        current ^= toggled
        changed = toggled if version > 3 else range(8)
        actions = [{"add" if n in current else "remove": files[n]} for n in changed]
        if version > 3:
            write_log_file(directory, f"{version:020}.json", actions)
        elif version == 3:
            write_checkpoint(directory, version, layout, actions)
    assert read_records(cluster, directory) == [{"n": n, "square": n * n, "sign": 1} for n in sorted(current)]
    max(directory.glob("_delta_log/*.checkpoint.*")).unlink()
    assert f"lacks the commit {0:020}.json" in read_error(cluster, directory)


def test_the_protocol_of_a_checkpoint_is_checked(cluster):
    directory = write_delta_table(cluster, [])[0]
    write_checkpoint(directory, 5, "single", [{"add": FIRST_FILE}, *UNSUPPORTED_ACTIONS["catalogManaged"]])
    assert "catalogManaged" in read_error(cluster, directory)


def test_a_gap_in_the_log_is_refused(cluster):
    directory = write_delta_table(cluster, [[{"remove": FIRST_FILE}], [{"add": SECOND_FILE}]])[0]
    (directory / f"_delta_log/{1:020}.json").unlink()
    assert f"lacks the commit {1:020}.json" in read_error(cluster, directory)


@pytest.mark.parametrize(
    ("format_name", "marker"),
    [
        ("Hudi", ".hoodie/hoodie.properties"),
        ("Iceberg", "metadata/v2.metadata.json"),
        ("Iceberg", "metadata/00001-9c12d441.gz.metadata.json"),
        ("Paimon", "schema/schema-0"),
    ],
)
def test_other_table_formats_are_refused_until_exported(cluster, format_name, marker):
    directory = cluster.create_path() / "table"
    path = write_values(directory / "data/a/0.parquet", [3, 4])
    (directory / marker).parent.mkdir()
    (directory / marker).write_text("{}")
    for argument in (directory.parent, directory, path.parent, path, create_link(cluster, path).parent):
        error = read_error(cluster, argument)
        assert f"the {format_name} table" in error and "export it as Parquet files" in error
    assert read_values(cluster, cluster.write_table(pq.read_table(path))) == [3, 4]


@pytest.mark.parametrize(
    ("format_name", "name"),
    [
        ("DuckLake", "main/t/ducklake-0196f1a2-7c3e-7d11-8a55-1c2d3e4f5a6b.parquet"),
        ("transactional Hive", "base_0000005_v0000031/000000_0"),
        ("transactional Hive", "day=1/delta_0000001_0000001_0000/000000_0"),
        ("transactional Hive", "delta_0000001_0000001/4d4a-9f00_1_data.0.parq"),
    ],
)
def test_a_table_whose_log_is_in_a_database_is_refused(cluster, format_name, name):
    directory = cluster.create_path()
    path = write_values(directory / name, [3, 4])
    for argument in (directory, path, create_link(cluster, path).parent):
        assert f"the {format_name} table" in read_error(cluster, argument)


@pytest.mark.parametrize("name", ["base_20260105/0.parquet", "flows/000000_0", "ducklake-export.parquet"])
def test_a_similar_name_is_no_table(cluster, name):
    assert read_values(cluster, write_values(cluster.create_path() / name, [3, 4])) == [3, 4]


@pytest.mark.parametrize("row_counts", [(1, 1), (1, 50_000), (50_000, 1), (0, 9), (9, 0), (5, 500, 300_000)])
def test_concatenated_parquet_files_are_refused(cluster, row_counts):
    paths = [write_values(cluster.create_path() / "0.parquet", range(count)) for count in row_counts]
    paths[0].write_bytes(b"".join(path.read_bytes() for path in paths))
    assert "concatenated" in read_error(cluster, paths[0])


@pytest.mark.parametrize("scheme", ["gs", "file", "abfss"])
def test_a_url_is_refused(cluster, scheme):
    assert f"{scheme}:// URLs cannot be ingested" in read_error(cluster, f"{scheme}://bucket/flows")
