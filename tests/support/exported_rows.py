"""Reads an export in a form that does not depend on its division into parts."""

from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from support.exports import MANIFEST_NAME, read_manifest


def read_part(path):
    if path.suffix == ".csv":
        names = pyarrow.csv.open_csv(path).schema.names
        options = pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string()))
        return pyarrow.csv.read_csv(path, convert_options=options)
    table = pq.ParquetFile(path).read()
    # Floats are compared by their bits, since NaN differs from itself.
    columns = [column.combine_chunks().view(pa.uint64()) if column.type == pa.float64() else column for column in table]
    return pa.table(columns, table.column_names)


def read_exported_rows(directory):
    """Map each partition's directory to its rows, in order. Return None without an export."""
    if not (directory / MANIFEST_NAME).exists():
        return None
    parts = {}
    for part in read_manifest(directory)["parts"]:
        if part["record_count"] > 0:
            parts.setdefault(str(Path(part["file"]).parent), []).append(read_part(directory / part["file"]))
    return {name: pa.concat_tables(tables) for name, tables in parts.items()}
