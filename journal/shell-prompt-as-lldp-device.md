# A shell's prompt named the local device (IN4)

**Found by** the input tester (a model). After `root@jump:~# ssh sw1 "show lldp neighbors"`, every table's local device was `~`.

**Cause.** Any word before `#` or `>` was a device, and any command that mentioned LLDP was its own. Also, an unrecognized prompt such as
`[ops@jump ~]$` left the previous switch's prompt in force, if that switch had printed no table.

**Fix.** A table needs a prompt without a shell's or timestamp's characters, followed by `show lldp` itself. A later line with
the command ends that prompt. Taking the device from the arguments of `ssh` was rejected: it can be an alias or an address.

**Cost.** Such logs are refused until their prompts are edited.

**Test.** `local_device` in `tests/test_ingest_readings.py`.
