# Reading a collector's file right, or refusing it

## Problem

Of 28 situations from public reports, 16 failed at ingest, several with exit status 0. Three causes explain most of them.

1. Conversions belonged to the `flow` schema, not to the file. One more column switched off the sampling rate, and a
   total was 1,950 times too low.
2. A field could only be a top-level name inside the file, so Hive directories and nested JSON keys were lost.
3. Guesses had no third outcome. A first row was a header unless something proved otherwise.

## Decisions

**The file's format selects the mapper.** `flow_binding.cpp` binds any schema to a format's fields, so `--keep` only
extends the schema. The first version stored 0 for a column such as `src_port` when a user's own table happened to have
Argus's signature. A field with the column's own name now stands in for the collector's.

**Partition directories are fields, not constants.** Turning them into `--set` options is shorter, but `--map`, a
collector's `sampling_rate` and schema inference would not see them.

**Wrapped rows are unwrapped, not parsed.** Azure's tuples and CloudWatch's messages are delimited rows inside strings.
One streaming pass copies them to a temporary file, and a table of headerless layouts names their fields. simdjson
needs a whole document in memory, so this pass uses nlohmann's SAX parser. It is serial within a file, and was not timed.

**An up/down field is refused, not converted.** As a sign it is right only if every down event follows one up event. A
log that starts with "down, up" would net to no link, and "up, up, down" to a live one.

**Exporter IDs stay hashes.** A dictionary per dataset would avoid collisions, but would change the IDs that retractions
of stored records must repeat. A collision is refused instead.

**Protocol names come from the programs.** A capture with one packet of each of the 256 protocols was run through nfdump
1.7.1 and Argus 3.0.8.2. It corrected two guesses: names can start with a digit (`3PC`, `0hop`), and Argus writes ICMP as
code × 256 + type in the *source* port. Some names are ambiguous in the tools themselves, and give the lower number:
nfdump's `IDPR` (35, 38), and Argus's `merit-inp` (32, 51) and `rsvp` (46, 134).

**Dates are a table of `strptime` formats.** The parser keeps the last date's text, so the table is searched once per
change of date.

Respelling 25 flow and link files as spreadsheets and editors save them found two more misreads, both fixed. A
spreadsheet's day number in a collector's time field was stored as 1970, and a decomposed accent gave a second device name.

## Cost

These are the client's CPU seconds for an ingest with one thread, of about 100 MB of each sample's rows. The host was
busy, and alternating runs differed by up to 50%. So both versions ran at the same time on one core, five times.

| input | 0.1.0 | now | ratio (range) |
| --- | --- | --- | --- |
| pmacct CSV | 0.87 | 0.66 | 0.77 (0.74-0.82) |
| Argus | 0.85 | 0.67 | 0.79 (0.76-0.88) |
| VPC text | 0.75 | 0.64 | 0.85 (0.83-0.89) |
| goflow2 2.x | 0.47 | 0.41 | 0.85 (0.83-0.91) |
| Zeek JSON | 0.39 | 0.34 | 0.86 (0.86-0.91) |
| nfdump 1.7 CSV | 0.85 | 0.73 | 0.87 (0.86-0.92) |
| nfdump 1.6 CSV | 0.32 | 0.29 | 0.90 (0.86-0.93) |
| SiLK | 0.59 | 0.52 | 0.90 (0.88-0.91) |
| goflow2 1.x | 0.29 | 0.28 | 0.92 (0.86-0.95) |
| VPC Parquet | 1.43 | 1.34 | 0.92 (0.91-0.95) |
| CICFlowMeter | 0.35 | 0.34 | 0.94 (0.90-0.98) |
| nfdump NDJSON | 0.28 | 0.27 | 0.95 (0.93-0.97) |
| Zeek TSV | 0.69 | 0.62 | 0.95 (0.89-0.95) |
| SNAP edge list, 40 MB | 0.38 | 0.35 | 0.95 (0.94-0.99) |
| generated CSV, 1M flows | 0.62 | 0.61 | 0.99 (0.93-1.00) |
| links with names | 0.40 | 0.40 | 1.01 (0.99-1.02) |
| generated Parquet, 8M flows | 1.85 | 1.94 | 1.05 (1.02-1.10) |

The figures include the new segment format and upload path. In the last row's profile no function of the reader grew,
but page faults did; the cause was not isolated.

The first version was slower for JSON and plain CSV:

| change | ratio before | ratio after |
| --- | --- | --- |
| Predict a JSON key from its predecessor, not its position (goflow2 1.x, whose keys are optional) | 1.44 | 1.25 |
| Do not unwrap simdjson's result for a member (nfdump NDJSON) | 1.37 | 1.24 |
| Do not pass that result to a function that is not inlined (nfdump NDJSON) | 1.24 | 0.90-0.95 |
| Parse short integers in the column loop, before the checks for codes and protocol names (SNAP) | 1.04 | 0.95 |

The tree of nested keys was the first suspect for JSON, wrongly. The annotated profile had 75% of the decoder's samples
on five loads that stalled on store forwarding, while the compiler copied a member through the stack.
