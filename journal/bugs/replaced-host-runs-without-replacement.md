# A replaced machine ran while its replacement was down (NO12)

**Found by** the fixer of [NO12](replaced-host-displaces-replacement.md) (a model).

**Symptom.** The old machine's servers kept running, although no peer could reach them by name.

**Cause.** Only an answer from the replacement revealed it.

**Fix.** A coordinator stores the IP addresses at which each host name has answered its probes. A server exits if its machine has an
earlier one, and the name leads to the latest, which it lacks. Pointing the name back at the old machine lets it start again.

**Rejected on paper.** Exiting whenever the name leads to another machine: that also ends a host behind NAT, one with a
[wrong name entry](stale-name-stops-healthy-host.md), and a replacement that starts before its name is changed.

**Cost.** One small file per host on a coordinator, written when the host's address changes.

**Not covered.** A replacement with the same or a translated IP address, or one that no running coordinator has seen together with the
old machine, is still noticed only when it runs. These cases have no test.

**Tests.** `test_named_hosts.py`: `a_replaced_host_stops_while_its_replacement_is_down`, which failed without the fix, and
`a_name_that_leads_to_a_silent_machine_stops_neither_a_host_nor_its_replacement`.
