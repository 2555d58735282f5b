# LLDP tables joined and split devices

**Symptom.** With exit status 0, `Rack Server 11` and `Rack Server 12` became the device `Rack`. A name of 20 characters from IOS
included the interface. The prompt `sw2#` and the neighbor `sw2.example.org` were two devices. Another vendor's table gave no links.

**Cause.** A name ended at the first space, and lines outside Cisco's tables were ignored.

**Fix.** `lldp_table.cpp` cuts a name at the header's `Local Intf` column if the hold time is aligned, and otherwise at a gap of two
spaces. Columns alone fail on a public sample whose names were edited, and gaps alone on IOS. Unread output of the command is an
error. One parser of prompts also recognizes the format, so `sh lldp nei` works on the first line.

Removing every domain by default would rename the devices of existing datasets, and join `sw.paris` with `sw.lyon`. So
`DeviceNameRegistry` refuses names that may be one device's, over all files of an ingest, and `--device-names` selects the reading.

**Across ingests.** Names were at first compared only within one ingest, and with their case. Now the first LLDP name of an ingest
into an existing dataset runs a `totals` job over the device columns (`stored_devices.cpp`), and `short` also converts to lower case.

| Option | Result |
| --- | --- |
| Require `--device-names` for an existing dataset | Not built. A second log is ordinary input, and `short` would still miss a stored `sw2.example.org`. |
| Keep the names in the catalog | Not built. It needs a bound, and lacks the names of 0.3.1's ingests and of CSV files. |
| Read the names from the records | Chosen. It follows undo and retractions, and costs one job for each LLDP ingest. |

**Concurrent ingests.** Two ingests read the dataset before either committed. Each now writes one fixed key of the file registry, and
commits only if that key is unchanged since it listed the names. Otherwise it compares its names again, without reading its input twice.
A condition on the dataset's sequence was not built: a steady stream of CSV ingests would starve it, and those compare no names, so they
can count as later. The leader runs the listing (`device_name_routes.cpp`), so that an ingest needs no right to run jobs.

**Test.** `tests/test_ingest_lldp.py` and `tests/test_ingest_lldp_datasets.py`.

A pager's `--More--` or an escape sequence before an entry became part of the device's name. Such a line is now refused. Removing them
would need a terminal emulator.
