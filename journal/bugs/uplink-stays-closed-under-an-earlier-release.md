# Open: a router that goes straight back from `uplinks` to 0.5.0 forwards nothing

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A router ran with `"uplinks": ["wan0"]`. Release 0.5.0 then took over with `"attach": ["lan0"]`. Within
seconds nothing passed either way, though the server was ready, `status --check` passed and the log had no warning.
Another reload did not help, of 0.5.0 or of this release with `attach`.

**Cause.** Not traced. Probably the programs stay on the uplink, and it stays closed like a device that was taken off `attach`.

**Meanwhile,** reload this release with the old file first, as the changelog says. That lost no traffic afterwards. If it has
happened, stop the server, run `tidegate detach`, and start it.

**Test.** None yet.
