# A record below a # header became the header

The remainder of PL5, found by the clients tester (a model).

**Symptom.** `#role`, `router`, `switch` stored one record, in a column named `router`. `#fqdn,bytes`, `r1,N/A` lost its first record too.

**Cause.** Common field names, or any text above numbers, made the first row the header, whatever the `#` line held.

**Fix.** If the `#` line has the form of a header, common names need a difference in form from the values below, and a `#` line that
is not of common names itself. Otherwise the file is refused as ambiguous. Words for a missing value are no evidence.

**Still inferred.** `#fqdn`, `router`, `sw1.example.org` has the form of `#hosts`, `host`, `r1`, which must keep working. A note now
quotes both lines and says how they were read. Both files have an uncommon word after `#`, a common field name, and values
that are not plain words, so a refusal would also refuse every such list below a one-word title. The expected failure is
`test_a_common_field_name_below_a_commented_header_is_stored_or_refused`.

**Cost.** `#hosts`, `host`, `alpha` is refused, since it has the form of `#function`, `router`, `firewall`.

**Test.** In `test_ingest_misreads.py`: `record_of_field_names`, which replaces the expected failure, the four cases after it, and
`test_comment_that_could_be_the_header_is_noted`.

This fix was later replaced: see [../design/lines-above-the-header.md](../design/lines-above-the-header.md).
