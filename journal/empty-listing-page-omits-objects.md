# An empty response ends the listing of an ingest (Open)

**Found by** the clients tester (a model).

**How it shows.** A proxy answers the second page of ListObjectsV2 once with status 200 and no body. An ingest of a prefix with 1,100
objects then exits with status 0, and has stored only the first 1,000.

**Cause.** The SDK parses no body as a result without members, and `S3Client::list_objects` takes the absent `IsTruncated` as false.
Exports find their old parts through the same function, which was not tested with this fault.

**Test.** `test_an_empty_response_does_not_end_the_listing_of_an_ingest` in `tests/test_open_client_finds.py` is an expected failure.
