# A sort repeated seven shuffles within three rounds (RC2)

**Found by** the recovery tester (a model).

**Cause.** A round's size was the sum of its stages' inputs, and each stage counted all of every scan that it read. Stages by row size share
their scan, and key windows share the scan of the unordered segments.

**Fix.** A stage counts its share of each input, by its number of parts, so the shares add up to the scan. Once a round has ended, its size is
the bytes that its tasks received. That also covers tasks that read only some of their input, as those of percentiles do.

**Rejected.** Using the received bytes of each stage as it ends: stages differ in size, so the sum with the others' shares could be twice the scan.

**Cost.** Such sorts now abort where the budget says.

**Test.** `tests/test_round_size.py`. With 2 million rows its first case had one stage, and passed without the fix.
