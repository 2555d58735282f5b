# Ambiguous input: --timezone applies to INT96 times (NL17)

**Found by** the second clients tester (a model). With `--timezone Europe/Paris`, Spark's 12:00Z was stored as 11:00Z.

INT96 names no zone. Spark writes instants in it, and Impala writes local times, so the type cannot decide. Without the option such times
are UTC, even if the dataset remembers a zone. An explicit option wins, as it does for SiLK, since it is the only way to read local ones.
The behavior is unchanged, and the manual now states it.
