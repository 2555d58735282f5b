# A link file lost its other columns

**Symptom.** `time, src_device, dst_device, bytes` became `edge`, with only a note.

**Fix.** Device fields only set the types of two columns, and the other fields are inferred as in any table. `--drop` omits a field that no
column can hold.

**Unchanged.** A layout with a fixed meaning keeps its schema and reports its other fields: a collector's file, a file with all columns of
`flow`, an edge list without a header, and the port settings of SONiC's link table.

**Cost.** A JSON or Parquet link file with nulls in a further field needs `--drop`. So did a CSV with a blank speed at first; such a field is now
a string. Later files of the dataset need the further fields too.

**Test.** `keeps_its_further_fields` in `tests/test_ingest_collectors.py`.
