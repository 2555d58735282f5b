"""A sort's output keeps its values when it is ingested again."""

from functools import partial

import pandas as pd
import pyarrow as pa
import pytest
from support.cluster import TERCET_PROGRAM
from tercet import Client, TercetError
from test_ingest_misreads import format_lines, ingest_contents, read_records

SCHEMA = {"time_received_ns": "timestamp", "src_addr": "ip", "bytes": "u64", "sampling_rate": "u32"}
FLOW = {"time_received_ns": 1767571200 * 10**9, "src_addr": "10.0.0.1", "bytes": 15, "sampling_rate": 1000}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.mark.parametrize("conversion", ["data_frame", "parquet", "merge", "no_sign", "csv", "csv_no_sign"])
def test_rows_from_pandas_are_not_multiplied_by_their_sampling_rate_again(cluster, tmp_path, conversion):
    dataset, _ = ingest_contents(cluster, format_lines(FLOW, FLOW | {"bytes": 16}), [SCHEMA])
    client = Client(cluster.cluster_directory, TERCET_PROGRAM)
    (report,) = cluster.run_json("sort", dataset, "--key", "bytes")["jobs"]
    table = pa.Table.from_batches(client.read_output(report["job_id"]))
    frame = table.to_pandas()
    pd.testing.assert_frame_equal(frame, table.replace_schema_metadata().to_pandas())
    frame = frame[frame["bytes"] == 15000]
    if conversion in ("merge", "no_sign"):
        frame = frame.merge(pd.DataFrame({"sampling_rate": [1000]}))
    if conversion.endswith("no_sign"):
        frame = frame.drop(columns="sign")
    retract_rows = partial(client.ingest_files, dataset, tmp_path / "rows", retract=True)
    if conversion == "parquet":
        frame.to_parquet(tmp_path / "rows", index=False)
    elif conversion.startswith("csv"):
        frame.assign(src_addr=FLOW["src_addr"]).to_csv(tmp_path / "rows", index=False)
    else:
        retract_rows = partial(client.ingest_table, dataset, frame, retract=True)
    if conversion in ("data_frame", "parquet"):
        retract_rows()
    else:
        with pytest.raises(TercetError, match="--no-sampling-rate"):
            retract_rows()
        retract_rows(no_sampling_rate=True)
    assert read_records(cluster, dataset, ["bytes", "sign"]) == ["15000|-1", "15000|1", "16000|1"]
