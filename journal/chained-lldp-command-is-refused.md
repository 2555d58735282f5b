# A chained or echoed LLDP command is refused

**Found by** the readers and disks tester (a model).

**How it shows.** A table after `sw1# show clock ; show lldp neighbors` is refused for having no prompt. So is one after `do-exec show lldp
neighbors`, or after a prompt whose command is echoed on the next line. 0.4.0 reads them correctly.

**Cause.** `is_local_command` allows only `terminal` commands and `do` before `show lldp`. Any later line that mentions the command ends the prompt,
even if it has only the command.

**Test.** `test_a_chained_or_echoed_lldp_command_keeps_its_device` in `tests/test_open_reader_finds.py`.

**Open.**
