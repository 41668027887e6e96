# Open: a datagram that a guest leaves to be fragmented is billed too many headers

**Found by** the tester of routers (a model).

**How it shows.** A virtual machine with UDP fragmentation offload, as before Linux 4.14, is billed a UDP header for each fragment: 0.4% too much, with no gap.

**Cause.** A program cannot see the kind of an offloaded packet, and takes it for one that is cut into whole datagrams.

**Still open.** Turn `host_ufo` off for such guests.

**Test.** `Bills.test_known_issue_bills_a_datagram_that_a_guest_leaves_*` bounds it by 8 bytes for each further fragment.

**What was tried.** Only reasoning. The flag DF and the segments' size hint at the kind, but the customer chooses both, and could then lower a charge.
