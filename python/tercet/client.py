"""Calls the `tercet` program, which owns failover, replication and the file formats."""

import json
import os
import subprocess
import tempfile
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import date
from pathlib import Path
from typing import IO, Any, cast

import pyarrow as pa
import pyarrow.parquet as pq

from tercet._connection import LeaderConnection
from tercet._data_frames import convert_data_frame
from tercet._streams import write_stream
from tercet.documents import BatchReport, IngestReceipt, JobReport
from tercet.errors import TercetError as TercetError

PathLike = str | os.PathLike[str]
Document = Mapping[str, Any]


def _convert_numpy_value(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"a manifest cannot hold a value of type {type(value).__name__}")
    if getattr(getattr(value, "dtype", None), "kind", None) in ("m", "M"):  # tolist() would drop the unit.
        raise TypeError(f"a manifest cannot hold {value.dtype} values; pass numbers in the column's unit, or ISO 8601")
    return value.tolist()


def _format_value(name: str, value: object, *, may_be_nan: bool = True) -> str:
    """Return the text of `value`. Raise TypeError for bytes, and for the missing values of Python, NumPy and pandas."""
    if isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"{name} is binary; pass its hex() for a bytes column, or its decode() for text")
    text = str(value)
    if not isinstance(value, str) and (text in ("None", "<NA>", "NaT") or (text == "nan" and not may_be_nan)):
        raise TypeError(f"{name} is {text}, but a column has no missing value")
    return text


def _format_option(name: str, value: object) -> list[str]:
    """Return the arguments for an option. A list repeats it, and a mapping repeats it with KEY=VALUE."""
    name = name.replace("_", "-")
    if value is None or (value is False and name.startswith(("no-", "keep-"))):
        return []
    if isinstance(value, bool):
        return [f"--{name}" if value else f"--{name}=false"]
    if isinstance(value, Mapping):
        return [f"--{name}={key}={_format_value(str(key), item)}" for key, item in value.items()]
    if isinstance(value, list | tuple):
        return [f"--{name}={item}" for item in value]
    return [f"--{name}={os.fspath(value) if isinstance(value, os.PathLike) else value}"]


class Client:
    """`cluster` is a cluster directory or URL, by default TERCET_CLUSTER. `program` is looked up in PATH."""

    def __init__(self, cluster: PathLike | None = None, program: PathLike = "tercet") -> None:
        self.cluster = cluster
        self.program = program
        self._connection: LeaderConnection | None = None

    def __reduce__(self) -> tuple[type["Client"], tuple[PathLike | None, PathLike]]:
        return type(self), (self.cluster, self.program)  # Connections cannot be pickled.

    def ingest_table(
        self,
        dataset: str,
        table: Any,
        *,
        schema: PathLike | None = None,
        batch_id: str | None = None,
        retract: bool = False,
        keep: Sequence[str] = (),
        timezone: str | None = None,
        **options: object,
    ) -> IngestReceipt:
        """Store an Arrow table or stream, or a pandas or Polars DataFrame, as one atomic batch.

        `schema` is "flow", "edge" or a schema file. If reading `table` raises, nothing is stored.
        A named pandas index is stored as a column, and an unnamed one is ignored.
        An index with a column's name but other values raises ValueError, unless it has that column's times.
        A column that the schema lacks gives a warning, unless `keep` adds it to the schema.
        `options` are those of `ingest_files`.
        """
        if hasattr(table, "to_frame") and not hasattr(type(table), "columns"):
            raise TypeError(f"table is a {type(table).__name__}; pass its to_frame()")
        if hasattr(table, "reset_index"):
            table = convert_data_frame(table)
        # Arrow's C interface drops each batch's own schema, without which the writer cannot detect a change of type.
        reader = table if isinstance(table, pa.RecordBatchReader) else pa.RecordBatchReader.from_stream(table)

        def write_records(stream: IO[bytes]) -> None:
            write_stream(reader, stream)

        options |= {"schema": schema, "batch_id": batch_id, "retract": retract, "keep": keep, "timezone": timezone}
        receipt = cast(IngestReceipt, self._run_command(["ingest"], [dataset, "-"], options, write_records))
        for note in receipt["notes"]:
            if note.startswith("fields not stored"):
                warnings.warn(note, stacklevel=2)
        return receipt

    def ingest_files(
        self,
        dataset: str,
        paths: PathLike | Iterable[PathLike],
        *,
        schema: PathLike | None = None,
        batch_id: str | None = None,
        retract: bool = False,
        skip_stored: bool = False,
        **options: object,
    ) -> IngestReceipt:
        """Store files and directories as one atomic batch.

        `skip_stored` leaves out the files that the dataset has already.
        `options` are those of `tercet ingest`, with underscores: timezone="Europe/Paris", keep=["src_as"],
        map={"bytes": "octets"}, sort_key=["dst_addr"], replace="monday" or allow_truncated=True.
        """
        path_list = [paths] if isinstance(paths, str | os.PathLike) else paths
        arguments = [dataset, *(os.fspath(path) for path in path_list)]
        options |= {"schema": schema, "batch_id": batch_id, "retract": retract, "skip_stored": skip_stored or None}
        return cast(IngestReceipt, self._run_command(["ingest"], arguments, options))

    def list_datasets(self) -> list[dict[str, Any]]:
        return cast(list[dict[str, Any]], self._run_command(["dataset", "list"], [])["datasets"])

    def describe_dataset(self, dataset: str) -> dict[str, Any]:
        return self._run_command(["dataset", "describe"], [dataset])

    def undo_ingest(self, dataset: str, batch_id: str) -> dict[str, Any]:
        """Remove the records of one ingest."""
        return self._run_command(["dataset", "undo"], [dataset, batch_id])

    def expire_records(self, dataset: str, *, before: str | date) -> dict[str, Any]:
        """Remove the records whose time is earlier than `before`, which is in UTC unless it has an offset."""
        return self._run_command(["dataset", "expire"], [dataset], {"before": before})

    def set_sort_key(self, dataset: str, columns: str | Sequence[str] | None) -> dict[str, Any]:
        """Order the dataset's later segments by `columns`. With None or no column, they keep the order of arrival."""
        text = columns if isinstance(columns, str) else ",".join(columns or ["none"])
        return self._run_command(["dataset", "set-sort-key"], [dataset, text])

    def list_summaries(self) -> dict[str, Any]:
        """Return what incremental jobs have kept, and its size."""
        return self._run_command(["summary", "list"], [])

    def clear_summaries(self, dataset: str | None = None) -> dict[str, Any]:
        """Delete the summaries of `dataset`, by default of all datasets."""
        return self._run_command(["summary", "clear"], [] if dataset is None else [dataset])

    def delete_records(self, dataset: str, *, where: str) -> dict[str, Any]:
        """Remove the records and retractions that match the filter `where`."""
        return self._run_command(["dataset", "delete"], [dataset], {"where": where})

    def put_table(self, name: str, path: PathLike) -> dict[str, Any]:
        """Store or replace a lookup table. `path` is CSV with the header prefix,label, key,label or key1,key2,label."""
        return self._run_command(["table", "put"], [name, os.fspath(path)])

    def list_tables(self) -> list[dict[str, Any]]:
        return cast(list[dict[str, Any]], self._run_command(["table", "list"], [])["tables"])

    def drop_table(self, name: str) -> dict[str, Any]:
        return self._run_command(["table", "drop"], [name])

    def create_token(self, name: str, *, role: str, output_directory: PathLike) -> dict[str, Any]:
        """Create a token with the role "read", "ingest" or "admin". `output_directory` then works as `cluster`."""
        return self._run_command(["token", "create"], [name], {"role": role, "output": output_directory})

    def list_tokens(self) -> list[dict[str, Any]]:
        return cast(list[dict[str, Any]], self._run_command(["token", "list"], [])["tokens"])

    def revoke_token(self, name: str) -> dict[str, Any]:
        return self._run_command(["token", "revoke"], [name])

    def finalize_upgrade(self) -> dict[str, Any]:
        """End a rolling upgrade. The previous version then cannot run."""
        return self._run_command(["cluster", "finalize"], [])

    def run_query(self, job: Document) -> JobReport:
        """Run one job over a connection that stays open. A job that does not succeed raises nothing: check `state`.

        If the job outputs rows, its result has the first 10,000 as `rows`, and `is_truncated`.
        """
        if self._connection is None:
            location = self.cluster or os.environ.get("TERCET_CLUSTER")
            if not location:
                raise TercetError("invalid_input", "no cluster was named: pass `cluster` or set TERCET_CLUSTER")
            try:
                self._connection = LeaderConnection(os.fspath(location))
            except OSError as error:
                raise TercetError("invalid_input", f"cannot read the cluster's files: {error}") from error
            weakref.finalize(self, self._connection.close_connections)
        body = json.dumps(job, default=_convert_numpy_value).encode()
        return cast(JobReport, self._connection.post_document("/v1/query", body))

    def add_column(self, dataset: str, column: str, *, type: str, default: object) -> dict[str, Any]:
        """Append a column of `type`, such as "u32". Earlier records and files without the field get `default`."""
        if isinstance(default, bytes) and type.startswith("bytes"):
            default = default.hex()
        text = _format_value("default", default, may_be_nan=type == "f64")
        flags = [f"--default={text}"] if text else ["--default", ""]
        return self._run_command(["dataset", "add-column", *flags], [dataset, column], {"type": type})

    def run_batch(
        self,
        manifest: Document,
        *,
        output_directory: PathLike | None = None,
        addresses: str | None = None,
        run_id: str | None = None,
        params: Document | None = None,
    ) -> BatchReport:
        """Run a batch and wait for it. A job that does not succeed raises nothing: check each `state`.

        A successful job whose export or stored output is missing raises TercetError.
        `params` has the value of each ${NAME} in the manifest. Without it, ${NAME} is plain text.
        `output_directory` may be the string "s3://BUCKET/PREFIX". `addresses` is "binary" or "text".
        """
        options = {"output": output_directory, "addresses": addresses, "run-id": run_id}
        return cast(BatchReport, self._send_manifest("run", manifest, params, options))

    def submit_batch(self, manifest: Document, *, run_id: str | None = None, params: Document | None = None) -> str:
        """Start a batch and return its ID."""
        options = {"run-id": run_id, "no-wait": True}
        return cast(str, self._send_manifest("run", manifest, params, options)["batch_id"])

    def plan_batch(self, manifest: Document, *, params: Document | None = None, **options: object) -> dict[str, Any]:
        """`options` are the flags of `tercet plan`, such as `workers=1000, records={"flows": 3e13}, rack_size=40`."""
        return self._send_manifest("plan", manifest, params, options)

    def get_batch(self, batch_id: str) -> BatchReport:
        """Return the batch with the results so far."""
        return cast(BatchReport, self._run_command(["batch", "show"], [batch_id]))

    def wait_for_batch(
        self, batch_id: str, *, output_directory: PathLike | None = None, addresses: str | None = None
    ) -> BatchReport:
        """Wait for a batch. Pass `output_directory` to reattach to one that was run with it."""
        return cast(
            BatchReport,
            self._run_command(["batch", "wait"], [batch_id], {"output": output_directory, "addresses": addresses}),
        )

    def cancel_batch(self, batch_id: str) -> BatchReport:
        return cast(BatchReport, self._run_command(["batch", "cancel"], [batch_id]))

    def read_results(self, batch_id: str) -> pa.Table:
        """Return the table of `tercet batch results`. Each job whose rows are not all in it gives a warning."""
        with tempfile.TemporaryDirectory(prefix="tercet-") as directory:
            path = Path(directory, "results.parquet")
            document = self._run_command(["batch", "results"], [batch_id], {"format": "parquet", "output": path})
            for note in document["notes"]:
                warnings.warn(note, stacklevel=2)
            return pq.read_table(path)

    def read_output(self, job_id: str) -> Iterator[pa.RecordBatch]:
        """Yield a job's stored output in order. It passes through Parquet files under TMPDIR."""
        marker = {"tercet.job_id": job_id}  # An ingest does not convert marked rows like a collector's.
        # to_pandas copies "attributes" to DataFrame.attrs, and from_pandas copies them back.
        metadata = marker | {"pandas": json.dumps({"index_columns": [], "columns": [], "attributes": marker})}
        with tempfile.TemporaryDirectory(prefix="tercet-") as directory:
            for part in self._run_command(["export"], [job_id], {"output": directory})["parts"]:
                # pq.read_table would infer columns from the NAME=VALUE directories.
                with pq.ParquetFile(Path(directory, part["file"])) as file:
                    table = file.read().replace_schema_metadata(metadata)
                # An empty batch carries the schema of an empty output.
                yield from table.to_batches() or [pa.RecordBatch.from_pylist([], table.schema)]

    def _send_manifest(
        self, command: str, manifest: Document, params: Document | None, options: Document
    ) -> dict[str, Any]:
        text = json.dumps(manifest, default=_convert_numpy_value)
        content = (text.replace("${", "$${") if params is None else text).encode()
        return self._run_command([command], ["-"], {**options, "param": params}, lambda stream: stream.write(content))

    def _run_command(
        self,
        command: list[str],
        arguments: list[str],
        options: Document | None = None,
        write_input: Callable[[IO[bytes]], object] = lambda stream: None,
    ) -> dict[str, Any]:
        options = {"cluster": self.cluster, "json": True, **(options or {})}
        flags = [flag for name, value in options.items() for flag in _format_option(name, value)]
        with tempfile.TemporaryFile() as stderr:
            process = subprocess.Popen(
                [self.program, *command, *flags, "--", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=stderr,
            )
            try:
                with suppress(BrokenPipeError):  # The program has failed, and its output says why.
                    write_input(cast(IO[bytes], process.stdin))
                stdout, _ = process.communicate()
            except BaseException:
                process.kill()  # Before stdin closes, or a partial stream would be stored.
                process.communicate()
                raise
            stderr.seek(0)
            if not stdout:
                raise TercetError("internal", f"exit status {process.returncode}: {stderr.read().decode()}")
        document: dict[str, Any] = json.loads(stdout)
        if "error" in document:
            raise TercetError(document["error"]["code"], document["error"]["message"])
        if "output_errors" in document:
            raise TercetError("not_found", "\n".join(document["output_errors"]))
        return document
