# An `ingest` token replaced the metrics of another token's follower

**Found by** a test of every role against another owner's names (a model). A second follower on one host and directory set
`follower_bad_files` to its own count, which hid the first one's bad files.

**Cause and fix.** The leader kept reports by dataset and by an ID that the client computes from its host and paths. The ID now includes the token's name.

**Test.** `another_tokens_follower` in `tests/test_role_isolation.py`.
