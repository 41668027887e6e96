# `tidegate_parse_ip()` read past the 40 bytes that it promises

**Found by** the tester of packets (a model).

**How it showed.** An IPv6 TCP header at the end of a mapping crashed the program.

**Cause.** The parser that it shares with the servers had learned to read TCP's ports, which the C call does not even return.

**Fix.** The call uses `parse_fixed_ip()`, which stops at the fixed header.

**Tests.** `PlainIp.IsParsedAndMarkedFromItsFirstFortyBytes` puts both families before a page that cannot be read.

**Cost.** None.
