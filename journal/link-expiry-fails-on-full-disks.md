# A link log cannot be expired on full disks

**Found by** the core tester (a model).

**Symptom.** With only the reserve free, `dataset expire` of a link log exits with status 1 and changes nothing, although expiry is the advised remedy for full disks. The same records under other column names expire.

**Cause.** The folding is one stored sort of all expired events, sized without regard to cancellation. [Other expiries](full-disks-block-expiry.md) work in small steps.

**A design, on paper.** Set the watermark first, since events below it are legal, and fold one range of devices at a time. No sort key puts a link's events together,
so each step would rewrite every expired segment. In the test, whose links all keep two rows, that is dozens of passes over the dataset.

**Open.** No fix was tried in code. `test_open_disk_space.py` has the expected failure.
