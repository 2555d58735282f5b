# A chained or echoed LLDP command is refused

**Found by** the readers and disks tester (a model).

**How it shows.** A table after `sw1# show clock ; show lldp neighbors` is refused for having no prompt. So is one after `do-exec show lldp
neighbors`, or after a prompt whose command is echoed on the next line. 0.4.0 reads them correctly.

**Cause.** `is_local_command` allows only `terminal` commands and `do` before `show lldp`. Any later line that mentions the command ends the prompt,
even if it has only the command.

**Fix.** `has_local_command` splits the line at semicolons, and accepts any earlier command that stays on the device and leaves no quote or escape
open. A line with only commands is an echo if it directly follows the prompt, or is in backquotes after a chained command.

**Cost.** None.

**Test.** `chained_or_echoed` and `chained_or_repeated` in `tests/test_ingest_lldp.py`.
