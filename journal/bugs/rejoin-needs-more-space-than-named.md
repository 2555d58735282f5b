# A rejoin needed more space than `status` named (YO6)

**Found by** operations tester (a model). With a database of 85 MB, an etcd member stayed a learner after the requested 144 MiB
were freed.

**Cause.** A joining member receives a copy of the database while its old one still exists.

**Fix.** The requirement includes the size of the member's own database.

**Cost.** A member with an empty disk cannot know that size, and still names 144 MiB.

**Test.** `test_a_member_with_a_large_database_rejoins_with_the_free_space_that_it_names`.
