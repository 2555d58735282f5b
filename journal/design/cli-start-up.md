# Start-up time of the CLI

**Problem.** A small job must return in under 100 ms, and DuckDB answers `ranks` on 100M flows in 140 ms. `tercet --version`
alone took 51 ms of CPU: Arrow brings 136 shared libraries.

| Option | Start-up CPU |
| --- | --- |
| One program linked to Arrow | 51 ms |
| `tercet` without Arrow, which executes `tercet-files` when it needs a file format (chosen) | 5.7 ms; file commands pay both |
| A static Arrow with only Parquet and CSV | Not tried: it would have to be built from source |

`run --output` submits its batch first and reattaches from `tercet-files`, so the cluster scans while the libraries load.

## Under load

A hundred ingests a second showed that the loading costs more when processes overlap: 93 ms of CPU per call, about half of it
in the dynamic loader, with much of the rest mapping and unmapping the libraries. `ingest-latency.md` has each step's gain.

| Option | Outcome |
| --- | --- |
| A copy of libarrow without its AWS, Azure, Google Cloud, ORC, protobuf and telemetry-export dependencies (chosen) | 136 libraries become 33, and `--version` took 15 ms instead of 73 on a loaded host. It helps every format and exports. The omitted symbols abort if called; Tercet opens files itself and never passes Arrow a URI. |
| Lazy binding of those symbols | Impossible: the library is built without a PLT. |
| Own Parquet and IPC readers for small files | Not built: a second parser of untrusted input, and only for plain files. |
| A resident process that converts files | Not built: it would outlive `cluster down`, and killing a client would no longer stop its ingest. |
| One program again, now that Arrow is cheaper | Not built: on a loaded host each job would start in 21 ms instead of 10. |
| `tercet` links only libc, and executes `tercet-core` or `tercet-files` (chosen) | An ingest no longer pays for both. |

Arrow's default allocator also cleared a huge page in every process, which stalled it for up to 20 ms. `tercet` selects the system
allocator.

Both programs are built from the same objects, and differ only in `load_file_support`. A command line that `tercet` cannot parse
is passed on too, so neither keeps a list of the other's commands.
