# A denied ingest's audit line named a route (OPS8)

**Found by** operations tester (a model). The line had `object=/v1/uploads/describe`.

**Cause.** The role is checked before the body, which has the dataset, is decoded.

**Fix.** The client repeats the dataset in the URL's query. Decoding the body of a denied request was rejected, since it can be
large.

**Cost.** A client of 0.4.0, and a request that names only an upload, still log the route.

**Test.** `test_the_audit_line_of_a_denied_ingest_names_the_dataset`.
