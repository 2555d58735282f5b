# Google Cloud's two reporters, and Zeek's unnamed `conn_long` (N18)

**Found by** a review of the recorded limits, and reproduced by the tester of earlier leads (both models). A flow of 1,000 bytes that both
ends reported was stored as 2,000. A `conn_long` row without a log name, and its `conn` row in the next ingest, gave 1,800.

**Cause.** `reporter` was not read, and Zeek's connections are compared only within an ingest.

**Fix.** `reporter` is a row type, and `ConnectionRegistry` refuses a connection with two of them. A Zeek file without log names is
refused if every row can belong to `conn_long`: it has lasted that log's default minimum of 10 minutes, and is not a closed TCP connection.

**Rejected.** Refusing any Google input with both reporters, since an ordinary log has `SRC` for outbound and `DEST` for inbound traffic.
Refusing any open Zeek connection, since an ordinary `conn` log has some.

**Later.** `traffic-repeated-across-ingests.md` and `nfdump-out-counters-repeat-traffic.md`.

**Cost.** 16 bytes of `TMPDIR` for each Google entry. An extract of only long, open `conn` rows needs `--store-type conn` or the name `conn.*`.

**Tests.** The last two of `tests/test_ingest_readings.py`.
