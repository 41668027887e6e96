# A router does not see IP in some frames

**Found by** the helper who listed the known bugs of 0.4.0 (a model), in the manual.

**How it showed.** A blocked member's packets crossed a bridge inside an Ethernet pseudowire over MPLS, and inside multilink PPP. By reading, so do those that PPP compresses or encrypts, and those that another XDP program or the card forwards.

**Cause.** The parser takes such frames for traffic other than IP, which is free. The last two kinds never come to a hook.

**Still open.** Attach the server where those packets are plain IP.

**Test.** `test_known_issue_polices_ethernet_inside_mpls_*` in `tests/network/test_attach_known_issues.py`. It requires that plain IP in MPLS stays blocked.

**What was tried.** Only reasoning. A label does not name what it carries, and a pseudowire's inner addresses are its own, so a guess could bill a stranger. Dropping all such frames would stop sound traffic.
