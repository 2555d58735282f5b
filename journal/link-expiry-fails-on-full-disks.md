# A link log cannot be expired on full disks

**Found by** the core tester (a model).

**Symptom.** With only the reserve free, `dataset expire` of a link log exits with status 1 and changes nothing, although expiry is the advised remedy for full disks. The same records under other column names expire.

**Cause.** The folding is one stored sort of all expired events, sized without regard to cancellation. [Other expiries](full-disks-block-expiry.md) work in small steps.

**Open.** No fix was tried. `test_open_disk_space.py` has the expected failure.
