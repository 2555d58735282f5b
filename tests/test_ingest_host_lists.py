"""A list of names whose first value looks like a header."""

import pytest


@pytest.mark.parametrize("comment", ["", "# list of hosts\n"], ids=["plain", "commented"])
def test_the_first_name_is_a_header_only_if_it_names_the_column(cluster, comment):
    (path := cluster.create_path(".txt")).write_text(comment + "localhost\na.org\nb.org\n")
    dataset = f"hosts_{path.stem}"
    assert "--no-header" in cluster.run_command("ingest", f"inferred_{dataset}", path, expected_status=2).stderr
    options = ["--schema", cluster.write_schema({"host": "string(32)"})]
    assert ("--no-header" if comment else "localhost") in cluster.run_command(
        "ingest", dataset, path, *options, expected_status=2
    ).stderr
    assert cluster.ingest_files(dataset, [path], *options, "--no-header")["record_count"] == 3
