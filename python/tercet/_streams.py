"""Writes a RecordBatchReader as an Arrow IPC stream."""

from collections.abc import Iterator
from typing import IO

import pyarrow as pa


def _read_batches(reader: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
    try:
        yield from reader
    except BrokenPipeError as error:  # It must not be taken for the program's exit, which ends the input.
        raise OSError(f"cannot read the table: {error}") from error


def _make_field_nullable(field: pa.Field) -> pa.Field:
    if pa.types.is_struct(field.type):
        field = field.with_type(pa.struct(map(_make_field_nullable, field.type)))
    elif pa.types.is_list(field.type):
        field = field.with_type(pa.list_(_make_field_nullable(field.type.value_field)))
    elif pa.types.is_large_list(field.type):
        field = field.with_type(pa.large_list(_make_field_nullable(field.type.value_field)))
    return field.with_nullable(True)


def _make_schema_nullable(schema: pa.Schema) -> pa.Schema:
    return pa.schema(map(_make_field_nullable, schema), schema.metadata)


def write_stream(reader: pa.RecordBatchReader, sink: IO[bytes]) -> None:
    """Write `reader` to `sink`. Raise ValueError if a batch has other column names or types than `reader.schema`."""
    schema = _make_schema_nullable(reader.schema)
    writer = pa.ipc.new_stream(sink, schema)
    for batch in _read_batches(reader):
        if batch.schema.equals(schema):
            writer.write_batch(batch)
        elif _make_schema_nullable(batch.schema).equals(schema):
            writer.write_table(pa.Table.from_batches([batch]).cast(schema))  # RecordBatch.cast needs pyarrow 16.
        else:
            raise ValueError(f"a batch has the schema\n{batch.schema}\nbut its stream has the schema\n{reader.schema}")
    writer.close()
