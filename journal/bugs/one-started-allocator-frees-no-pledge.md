# one-started-allocator-frees-no-pledge: the manual's remedy for an outage did nothing

**Found by** the tester of zones and outages (a model).

**How it showed.** All allocators and two servers of six crashed. The servers and one allocator were started again, and nothing was forwarded.

**Cause.** A restarted server pledges only on proof that it has forgotten no cut. An allocator that has restarted alone cannot rule out that its disk is old, so it gave none.

**Fix.** It now says what its log and every witness show, marked as unchecked. That frees a pledge, and nothing else, if the server's table is also no older than [its own record](restart-under-policy-undoes-block.md). Nodes of 0.4.0 make no use of such a word.
A cut can then be forgotten only if that allocator's disk is old, and [no witness's disk has heard of it](lone-old-allocator-undoes-a-block.md). A server that had applied it must also have lost that from its record.
Besides an image, two records pass for a server's own though they may lack a change: one from 0.4.0, which has only the last change of policy, and one that was read-only until a reboot.

**Tests.** `OutageRestarts.OneReplicaThatIsStartedFreesThePledgesOfRebootedServers`, `Disks/CutThatOnlyS0Knew.*`.

**Cost.** The assumption above. A second allocator is still needed if the first lacks a change or holds one that no server has, or if a witness is dead or has lost its disk.
