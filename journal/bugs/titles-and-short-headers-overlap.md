# Some titles and short headers look alike (YV6)

**Found by** tester of the client fixes (a model). With `--header`, `Host Name,Port Number` above four text fields costs the first
record. `Report` above `host,50,95,99` is refused, which 0.3.0 read.

**Cause.** Only their words tell the two apart.

**Fix.** [Two](short-header-taken-for-title.md) [attempts](short-header-above-blank-line.md) narrowed the overlap. Refusing every
such line refused ordinary titles.

**Cost.** None.

**Later.** [`--skip-lines`](../design/lines-above-the-header.md) made the refusal affordable.
