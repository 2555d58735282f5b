# A CloudWatch control message became the schema (IN6)

**Found by** the input tester (a model). A delivery whose first file held only the subscription's control message was stored as
strings.

**Cause.** A CloudWatch file was recognized only by a VPC row.

**Fix.** The control message inside `logEvents` identifies the file, which then has no records.

**Cost.** None.

**Test.** `control_message_first` in `tests/test_ingest_misreads.py` failed without the fix.
