# The file registry enlarged the catalog's checkpoints

**Found by** `test_nights_with_faults_keep_results_right_and_resources_flat`. After 89 ingests etcd held 209 KB, against a limit of 160 KiB: a
checkpoint of 100 KB, and as many bytes of changes. Earlier runs had passed, since the size depends on the time since the last checkpoint.

**Cause.** The [file registry](../design/file-registry.md) outlives its ingests, and stays in the catalog until the index buffer has 4,096 entries. A file
takes about 500 bytes by calculation, mostly its path and two copies of its version.

| Option | Assessment |
| --- | --- |
| Raise the test's limit | The growth is real. Rejected. |
| Drop the paths and samples of forgotten ingests | Weakens the detection of rewritten files. Not built. |
| Flush the buffer earlier | Lookups in small datasets would depend on the workers. Not built. |
| **Compress checkpoints with zstd, from feature version 6 on** | Chosen. It loses nothing. |

**Cost.** The changes may grow only to the compressed size, so a large catalog gets more checkpoints, and each takes longer. That is not measured.
