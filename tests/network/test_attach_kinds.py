"""An attached server follows default groups, exempt peers and blocked caps.

Usage: test_attach_kinds.py TIDEGATE_PROGRAM [TEST]
"""
import json
import sys
import unittest

from attached_router import MEMBERS, OUTSIDE, AttachedRouter, skip_without_bpf
from flows import CAP, STRICT, Flow, fullest_second
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest


class Kinds(RouterTest):
    def carry(self):
        """Returns a flow from a member and one to a member, once both have had packets."""
        with Flow(MEMBERS[0], CAP / 10) as outwards, Flow(MEMBERS[1], CAP / 10, True) as inwards:
            eventually(lambda: min(len(outwards.times), len(inwards.times)) > 50, 20)
        return outwards, inwards

    def blocked_bytes(self):
        answer = json.loads(self.router.tidegate("explain acme --json"))
        return answer["egress"]["dropped_bytes_by_cause"]["blocked"]

    def expect_block(self):
        before = self.blocked_bytes()
        with Flow(MEMBERS[0], CAP / 10) as outwards, Flow(MEMBERS[1], CAP / 10, True) as inwards:
            eventually(lambda: len(inwards.times) > 50 and self.blocked_bytes() > before, 20)
        self.assertEqual(outwards.times, [])

    def test_bills_a_default_group_for_all_but_exempt_peers_and_blocks_it(self):
        self.lay()
        self.router.tidegate("group set acme --members default:100.64.0.0/24 default:2001:db8:1::/48")
        self.router.tidegate(f"group set tenant --cap blocked --members {MEMBERS[0]}@0")
        exempt = f"group set storage --mode exempt --members {OUTSIDE[0]} {OUTSIDE[1]} --wait"
        self.router.tidegate(exempt)
        self.carry()

        self.router.tidegate("group delete storage --wait")
        outwards, inwards = self.carry()
        self.expect_bill("egress", outwards)
        self.expect_bill("ingress", inwards)

        self.router.tidegate("group set acme --egress-cap blocked")
        self.router.tidegate(exempt)
        self.expect_block()

    def test_keeps_a_block_while_it_forwards_all_else(self):
        self.lay()
        self.router.tidegate("group set acme --egress-cap blocked --wait")
        region = self.router.folder / "region.json"
        run([self.program, "override", "forward-all", "--all", "--config", region])
        self.router.nodes["a0"].kill()
        with Flow(MEMBERS[0], CAP / 10) as outwards, Flow(MEMBERS[1], 2 * CAP, True) as inwards:
            eventually(lambda: fullest_second(inwards) > STRICT * CAP)
        self.assertEqual(outwards.times, [])


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
