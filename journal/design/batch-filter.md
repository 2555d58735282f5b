# The batch's filter

## Problem

The batch's filter was joined to each job's as text. A job's filter with unbalanced parentheses could escape it, and the planner
parsed the long joined text several times for each job.

## Decision

Each filter is now parsed alone, and each distinct text once. The batch's filter travels once per scan, and the scan driver applies
it before any job sees a block. Validating the two filters apart while still joining them was the first step. It closed the escape,
but kept the cost per job.

The 380 statistics of the nightly batch on 2M flows and three workers, with a batch filter of 7,000 prefixes, one run each on a busy
host:

| Version | Batch filter | Seconds | Workers' CPU, s | Leader's CPU, s |
| --- | --- | --- | --- | --- |
| Joined as text | none | 0.8 | 2.0 | 0.2 |
| Joined as text | 7,000 prefixes | 38.8 | 15.8 | 40.7 |
| Kept apart | none | 1.0 | 2.2 | 0.2 |
| Kept apart | 7,000 prefixes | 1.2 | 2.2 | 0.4 |

Most of the cost was the leader's planning, not the evaluation of the filter on the workers.
