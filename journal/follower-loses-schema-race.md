# A follower set a valid file aside when another ingest created the dataset

**Found by** the clients tester (a model). Two ingests inferred different types for a new dataset, and the follower never tried its file again.

**Cause.** The leader refused the outdated schema. The file alone was valid, and the follower blamed it anyway, since it was the commit's only one.

**Fix.** A file without an error of its own gets a second attempt, which reads the dataset's schema anew.

**Test.** `test_a_follower_stores_a_file_whose_dataset_is_created_during_the_commit`.

**Cost.** A file that the leader refuses for good is read twice.
