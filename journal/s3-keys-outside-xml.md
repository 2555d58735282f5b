# A partition value with U+FFFF broke a prefix (CN12)

**Found by** the clients tester (a model). The export failed after its commit, and later exports kept its part and its marker.

**Cause.** XML 1.0 lacks the character, so a listing returned another key.

**Fix.** Listings of objects and uploads request `encoding-type=url`. A key that XML cannot hold is deleted by DeleteObject, which has
it in the URL.

**Cost.** One request for each such key.

**Test.** `test_a_partition_value_that_xml_cannot_hold_is_exported_and_replaced` in `tests/test_bucket_requests.py`.
