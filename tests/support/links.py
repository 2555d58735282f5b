"""Helpers for link logs with a time column."""

import datetime


def ingest_links(cluster, dataset, events, *options, columns=("src_device", "dst_device")):
    """Ingest events of the form (days since 1970, device, device, sign)."""
    lines = [",".join(["time", *columns, "sign"])]
    for day, *values in events:
        date = datetime.date(1970, 1, 1) + datetime.timedelta(days=day)
        lines.append(",".join([f"{date}T00:00:00Z", *map(str, values)]))
    path = cluster.create_path(".csv")
    path.write_text("\n".join(lines) + "\n")
    schema = {"time": "timestamp"} | dict.fromkeys(columns, "u64")
    return cluster.ingest_files(dataset, [path], "--schema", cluster.write_schema(schema), *options)


def run_components(cluster, dataset, **fields):
    """Return the job's component count, or else its error."""
    job = {"name": "components", "kind": "components", "dataset": dataset} | fields
    report = cluster.run_json("run", cluster.write_json({"jobs": [job]}), expected_status=None)["jobs"][0]
    return report["result"]["component_count"] if report["state"] == "succeeded" else report["error"]
