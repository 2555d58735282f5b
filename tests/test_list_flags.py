"""A job's list flag passes its values unchanged."""

import pytest
from support.data import build_table

SCHEMA = {"name": "string(16)"}
NAMES = ["", "[unknown]", "[unknown]", "acme", "beta", "zeta"]


@pytest.fixture(scope="module", autouse=True)
def ingest_names(cluster):
    cluster.ingest_table("names", build_table(SCHEMA, {"name": NAMES}), SCHEMA)


@pytest.mark.parametrize(
    ("arguments", "values"),
    [
        (["--values", "[unknown]"], ["[unknown]"]),
        (["--values=[unknown],[]"], ["[unknown]", "[]"]),
        (["--values", "acme", "[[aa]]"], ["acme", "[[aa]]"]),
        (["--values", "acme,,beta"], ["acme", "", "beta"]),
        (["--values", "acme,", "beta", ",", "zeta"], ["acme", "beta", "zeta"]),
    ],
)
def test_ranks_of_a_flag_equal_those_of_a_manifest(cluster, arguments, values):
    job = {"name": "ranks", "kind": "ranks", "dataset": "names", "column": "name", "values": values}
    report = cluster.run_json("ranks", "names", "--column", "name", *arguments)
    assert report["jobs"][0]["result"] == cluster.run_batch([job])["jobs"][0]["result"]
