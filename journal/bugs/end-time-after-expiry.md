# `end_time` hid an expired bound on `start_time`

After an expiry, `end_time >= T and start_time < WATERMARK` returned 0 instead of failing. The expiry check shared the time ranges of the scan's
pruning, which widen a bound on `end_time` by the longest *retained* duration. Once the long flows had expired, the two conditions seemed disjoint.

The check now assumes any duration that the column's type can hold. Pruning still uses the retained bounds.
