# The limit on the catalog's size was raised

K32, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`d459fbf` raised the limit in `test_nights.py` from 160 to 256 KiB, and `f629a0b` restored 160 KiB for up to 30 nights.

**The change stands.** The default run, which CI uses, has the original limit. In a longer run the catalog grows until a dataset has 64
summaries, so 160 KiB was wrong for it: 70 nights had reached 166 KiB. That run was not repeated.
