# A file that 0.4.0 stored is stored again after the upgrade

**Found by** the readers and disks tester (a model).

**How it shows.** 0.4.0 stores a sampled goflow2 file with `--keep out_bytes`. After the upgrade, the same command on the unchanged file exits with
status 0, and doubles `bytes`. So does `--skip-stored` on a copy at another path. Without the kept counter, the repeat is refused.

**Cause.** A file is recognized by the digest of its records, and [scaling the kept counter](sampling-kept-counter.md) changed them. Only
`--skip-stored` also recognizes an unchanged path, inode, size and times. Any other fix that changes a stored value should have the same effect.

**Fix.** An ingest refuses a file that has the bytes, but not the records, of a live version from before feature version 7 at any path of its input. That covers
an unchanged or touched file, and a rotated log whose successor is in the input. With `--set`, only an unchanged file counts at its own path (TF12), since a first version refused a nightly file with the same bytes (SP11, found by another model).

**Cost.** Storing such a file, or any unchanged object, a second time with another `--map` needs a new `--batch-id`.

**Test.** `ingest_changed_readings`. It gets the records of 0.4.0 from `--no-scale-column`.

**Failed attempt** for a copy at another path (14887b98). The leader listed the byte hashes of all such versions, which passed the test. But every ingest into any dataset then read the whole index: one small
file took 0.6 s beside 100,000, with no end to that cost. It was reverted. An index of those hashes that `cluster finalize` builds once is left to try.

**No fix is possible** for a compressed or converted copy. Neither its bytes nor its records are those of the stored file, just as for a new file.
