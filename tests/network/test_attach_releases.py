"""A process of the last release hands an attached router over to this one, and takes it back.

It is not in the suite, as TIDEGATE_LAST_RELEASE must name that release's program.

Usage: test_attach_releases.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import os
import socket
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, masquerade, skip_without_bpf
from flows import CAP, STRICT, Flow, fullest_second, socket_on
from network import enter_own_namespaces, eventually
from router_test import RouterTest
from wiring import bridge_over, nft, on_router, tunnel

BLOCKED = "100.64.0.9"


class Releases(RouterTest):
    def translated(self, source):
        flow = Flow(source, CAP / 2)
        flow.target = (GATEWAYS[0], flow.target[1])
        return flow

    def expect_handovers_to_lose_nothing(self):
        nft("table ip front { chain in { type nat hook prerouting priority -100; "
            f"ip daddr {GATEWAYS[0]} udp length > 1000 dnat to {OUTSIDE[0]}; }}; }}")
        self.start()
        self.router.tidegate(f"group set suspended --cap blocked --members {BLOCKED} --wait")
        own = Flow(MEMBERS[0], CAP / 4, sockets=[socket_on(*end, socket.SOCK_DGRAM) for end in
                                                 (("router", GATEWAYS[0]), ("customer", MEMBERS[0]))])
        time.sleep(2)
        gap = self.gap_seconds()
        with (Flow(MEMBERS[0], CAP) as up, self.translated(NEIGHBOUR) as turned, own,
              Flow(MEMBERS[0], 1.5 * CAP, inwards=True) as down, self.translated(BLOCKED) as blocked):
            for release in this_release, self.program, this_release:
                self.router.program = release
                self.router.replace_server()
                since = time.time()
                eventually(lambda: min(fullest_second(up, turned, since=since),
                                       fullest_second(down, since=since)) > 0.8 * CAP)
        self.assertLessEqual(max(fullest_second(up, turned), fullest_second(down)), STRICT * CAP)
        self.assertEqual(blocked.times, [])
        self.assertEqual(len(own.times), own.sent)
        self.expect_bill("egress", up, turned)
        self.expect_bill("ingress", down)
        self.assertEqual(self.gap_seconds(), gap)

    def test_at_tcx(self):
        self.lay(cap=None)
        self.expect_handovers_to_lose_nothing()

    def test_at_clsact(self):
        self.lay(cap=None, environment={"LD_PRELOAD": no_tcx})
        self.expect_handovers_to_lose_nothing()

    def test_it_takes_over_straight_from_uplinks(self):
        self.lay()
        steps = (this_release, [], {"uplinks": ["wan0"]}), (self.program, ["lan0"], {})
        for release, attach, settings in steps:
            self.router.program = release
            self.router.write_region(attach, **settings)
            self.router.replace_server()
        with Flow(MEMBERS[0], 2 * CAP) as up, Flow(MEMBERS[0], 2 * CAP, inwards=True) as down:
            eventually(lambda: min(len(up.times), len(down.times)) > 3000, 20)
        for flow, direction in (up, "egress"), (down, "ingress"):
            self.expect_full_cap(flow)
            self.expect_bill(direction, flow)

    def test_with_bridges_nat_and_a_tunnel(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link add spare up type ifb")
        tunnel("internet", "198.51.100.1", OUTSIDE[0], "203.0.113")
        masquerade()
        self.router.write_region(["br0"])
        self.expect_handovers_to_lose_nothing()


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    this_release, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    RouterTest.program = os.path.abspath(os.environ["TIDEGATE_LAST_RELEASE"])
    unittest.main()
