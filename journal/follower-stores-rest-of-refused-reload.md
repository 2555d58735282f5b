# A follower stored the other files of a refused Delta Lake reload (TF7)

**Found by** the ingest tester (a model).

**Symptom.** A stored file was deleted, and its rows were reloaded as two files of another partition, whose column is dropped. `--follow` refused one of them and stored the other.

**Cause.** Only the file with the deleted file's first record [shows the reload](delta-unstored-column-exempts-reload.md). The follower omitted that one, and repeated the ingest without it.

**Fix.** The refusal compares the other new files with the deleted file, and names each that shares a record with it. The follower omits them all. It adds the file with the first record to each later commit
of that table, so later files of the reload are refused too. A first version kept them refused until a restart, also after that file was stored (found by the ingest tester).
A second released them as soon as that file was touched or rewritten, which stored their rows twice (found by a third tester, a model). They are now tried again only once it is stored.

**Cost.** Each such commit reads the refused file again, and takes two attempts. If the deleted file was vacuumed, every new file of the table is refused until the refused one is stored or has left the table, as with `--skip-stored`. In the latter case, the files that were refused meanwhile need a restart.

**Open.** A file that is stored before the one with the first record appears is a partial reload.
The withheld files wait for the table's next new file, and for a restart if the refused one changes first (found by a fourth tester, a model; `test_a_follower_stores_the_withheld_files_of_an_idle_table`).
That is the last fix's cost. It stays, since those files are named on stderr and the earlier version repeated rows.

**Test.** `test_a_follower_stores_no_file_of_a_refused_reload`, `test_a_follower_withholds_a_reload_after_the_refused_file_changes` and `test_a_follower_stores_the_withheld_files_once_the_refused_one_is_stored` in `tests/test_ingest_delta_reloads.py`.
