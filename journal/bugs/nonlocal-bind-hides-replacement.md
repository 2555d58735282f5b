# With `ip_nonlocal_bind`, a replaced machine kept running

**Found by** reading. A successful `bind` counted as proof that an address is local, but on hosts that run keepalived every address binds.
A replaced machine then took its replacement's address for its own, and started while the replacement was down.

**Fix.** `is_local_ip_address` reads the interfaces' addresses. Comparing the source address of a connected UDP socket was rejected on
paper: it is the primary address when the destination is a secondary one.

**Test.** `test_a_replaced_host_stops_while_its_replacement_is_down`, with the setting in the machine's namespace, for IPv4 and IPv6.
