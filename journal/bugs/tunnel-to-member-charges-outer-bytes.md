# A member paid for each copy that another member's tunnel flooded

**Found by** the tester of the fixes for routers (a model).

**How it showed.** With three far ends, the sender got 17 to 25% of its cap, and was billed 4.7 MB for 1.3, with no gap. No release had it.

**Cause.** The source's payment was left to the device below the tunnel, which sees every copy.

**Fix.** The copies of a packet are compared by the record that they share. If they owe different caps, their flow *pays apart*: its source once for all, and then each destination by itself. A copy that has waited for its destination owes its source nothing more once another has left. The flow pays together again after a packet without such copies, once none of its packets waits or its cap is starved.

**Test.** `Tunnels.test_copies_for_several_far_ends_*`.

**Cost.** The first such packet of a flow still pays for each copy. It is billed once.

**What was tried.** Only reasoning. If all copies shared the fate of the first, one blocked far end would stop the others.
