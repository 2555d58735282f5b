# Spaces won over commas (IN3)

**Found by** the input tester (a model). `Switch 1,Switch 2` gave the devices `Switch` and `1,Switch`, and `Host,Rack Name` above
`web1,Rack 12` gave the columns `Host_Rack` and `Name`, with exit status 0.

**Cause.** A tie between separators went to the one that split off more numbers. Splitting at spaces nearly always does. The same rule
split `r1;r2;1,5` at its comma, and a title with as many words as the rows gave spaces one more row.

**Fix.** `choose_separator` no longer decides by the count of numbers. A header with the delimiter, quotes or `--decimal-comma` can
decide; otherwise two separators that fit are refused, with the option of each.

**Failed attempts.** Letting any delimiter win over spaces would silently misread `1 2 a,b`, and Rocketfuel's
`Perth,+Australia1 San+Jose,+CA2 7`, which has the shape of `Lyon,Rack 12,Switch 3`. Refusing every tie refused the Rocketfuel sample,
so its `,+` is recognized. Comparing the numbers of fitting rows refused a CSV with a quoted line break, which spaces count as two rows.

**Later.** `r1 r2 1,5` has the form of `Core switch 1,5`, and was split at its comma. Without a header, both are now refused, naming the two separators.

**Cost.** `Switch 1,Switch 2` without a header needs `--separator`, as does space-separated text in which half of the rows have equally many commas.

**Tests.** The first tests of `tests/test_ingest_readings.py`, of which one writes seeded tables in every dialect.
