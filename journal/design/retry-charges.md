# Retry charges across restarts

## Problem

The ledger stored only whole charged rounds, and each leader counted bytes from zero. Eight restarts in the middle of a shuffle
moved 4.9 shuffles, and the job reported one.

## Options

| Option | Assessment |
| --- | --- |
| Store `retry_bytes` | Insufficient. The work that a restart loses was not a retry when it was done. |
| Charge all earlier work at a restart, and refund what is adopted | Workers return over several seconds, so a job could abort before its refund. |
| Store the bytes transferred by all attempts | **Chosen.** Whatever exceeds one copy of the input was repeated, so the charge only grows. |

Only the last was built. An adopted attempt adds nothing to the stored total, so a failover that loses no work costs nothing.

The charge is late, but not low: a job that has lost half of its shuffle twice is charged only when the third try ends. It cannot
succeed without being charged.

## Cost

The supervisor writes a checkpoint when a full shuffle has advanced by 1/32 of its tasks or has a new retry, and at most every
100 ms. A job that ends within 100 ms writes none. A crash hides the bytes since the last checkpoint.

The key windows of a sort are one round, so their retries are compared with the size of all windows together. Charging each window
alone would have aborted a sort with a budget of 2 for repeating a sixteenth of its shuffle.
