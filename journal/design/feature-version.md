# One encoding that can gain fields

**Problem.** Structs were encoded by position, and five techniques added a field: frozen type copies, hard-coded field counts, appended
default bytes, reading if bytes remain, and inferring the version from content. Nearly every change of 0.4 adds a stored field.

**Options.**

1. Protobuf, FlatBuffers or Cap'n Proto. Rejected on paper: each struct would be declared twice, with conversions. Keeping unknown fields
   does not help either, since an old leader cannot apply a change that it does not understand.
2. A field count and a length before each struct. Prototyped for the numbers below, and not committed. It still needs the positional reader,
   with frozen field counts, for everything released, and member lists and index files are never rewritten. It also changes the parameter
   bytes that planners measure. Its length lets a reader skip unknown fields, which the feature version must forbid anyway.
3. **Chosen:** one version per message, and a marker in the struct before the fields of each version. The encoder needs that marker in
   any design, to refuse a value too early. Commit and batch records already had a version, so the releases from 0.2.0 on became
   versions 3 to 5 of this encoding. Only 0.1.0, whose types were restructured, keeps frozen copies.

Bytes, and CPU microseconds to encode and decode. Each time is the range of three alternating runs, each the best of nine, on a loaded host.

| Message | 0.3.1 | Option 2 (5 bytes a struct) | Option 3 |
| --- | --- | --- | --- |
| Heartbeat with 16 tasks | 1,444; 2.6-4.2 | 1,624; 3.8-4.5 | 1,444; 2.6-4.0 |
| Member list of 2,048 segments with 8 runs | 368,644; 506-557 | 481,284; 1,068-1,572 | 368,644; 300-549 |
| 4,096 index entries | 397,316; 1,417-1,478 | 458,756; 767-916 | 397,316; 1,216-1,473 |
| Seconds to compile this benchmark, one run | 6.5 | 8.0 | 7.2 |

I did not find out why option 2 was faster on index entries. An RPC message grows by its 4-byte version. A checkpoint of any size grows
by 4 bytes, since groups stay bit-packed. The 392 jobs of `bench/manifests/nightly.json` that read flows gave the results of 0.3.1 for one
seed on 300,000 records.

**Raising the version.** `RaiseFeatureVersion` is a catalog change, so recovery keeps it. It follows the leader's `StartTerm`, because two
histories that share a term must agree on it. Other records use the version only once that change is durable. Each RPC message carries the
version that its sender knows, so no further call distributes it. For a rolling upgrade, leave `kMinRunningFeatureVersion` at the previous
release's, and call `CatalogLog::raise_feature_version` when finalizing. RPC structs then need markers too, and no test checks those yet.

**Going back.** On an upgraded cluster of seven workers, `cluster up`, `cluster recover` and `cluster recover --force` of 0.3.1 exited
with status 1 and changed no worker's file. The cluster then opened with its results.

**Limit.** The encoder compares omitted fields with their defaults by encoding both. That happens only below the newest version, and its cost
was not measured.
