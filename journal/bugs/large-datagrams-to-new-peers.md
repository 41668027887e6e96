# Large datagrams to new peers paid twice

**Found by** the tester of the latest fixes (a model). It came with [another fix](macvlan-container-passes-a-block.md), and was in no release.

**How it showed.** The attached device had a macvlan. A member sent 80% of its cap in datagrams of 8,300 or 16,000 bytes, each to a new peer, and 43 or 67% were lost.

**Cause.** Only 6,000 bytes of flows that no exit has seen may come in unpaid. The rest paid at the entry and at the exit.

**Fix.** A macvlan can take only the frames for its own address. So a frame for the router is now guarded beside one, and has no such limit. Beside other filters, fragments for the router get the larger allowance while their group's are seen to leave.

**Test.** `Guests.test_so_do_large_ones_beside_a_mirror_too`. In the finder's case, all 1,204 datagrams arrive.

**Cost.** Beside a macvlan, each packet takes a look-up of its link address.
