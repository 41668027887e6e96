"""A flow's order on an attached router, when its cap changes while some of its packets are at the daemon.

Usage: test_attach_order.py TIDEGATE_PROGRAM SLOW_WRITE_LIBRARY [TEST]
"""
import pathlib
import re
import sys
import time
import unittest

from attached_router import MEMBERS, OUTSIDE, skip_without_bpf
from flows import CAP, Flow
from network import enter_own_namespaces, eventually
from router_test import RouterTest

EXEMPT = f"group set peer --mode exempt --members {OUTSIDE[0]} --wait"
NOT_EXEMPT = "group delete peer --wait"


def await_packets(flow):
    arrived = len(flow.times)
    eventually(lambda: len(flow.times) > arrived + 100)


def await_later_packets(flow):
    """Returns the number of the first that is sent from now on."""
    first = flow.sent + 1
    eventually(lambda: max(flow.numbers) > first + 100)
    return first


class ChangesOfCap(RouterTest):
    def lay_slow_daemon(self):
        self.lay(environment={"LD_PRELOAD": slow_write})

    def change_amid(self, flow, command):
        await_packets(flow)
        self.router.tidegate(command)

    def await_packet_threads(self):
        """Until each has run a whole turn."""
        def sleeps():
            texts = pathlib.Path(f"/proc/{self.router.nodes['s0'].pid}/task").glob("*/status")
            return [int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", text, re.M)[1])
                    for text in map(pathlib.Path.read_text, texts) if text.startswith("Name:\tpackets\n")]
        before = sleeps()
        eventually(lambda: all(now > then + 2 for now, then in zip(sleeps(), before)))

    def expect_order_again(self, flow, first):
        """For a known issue, which must spare the packets from that number on."""
        if flow.numbers != sorted(flow.numbers):
            print(f"Known issue shows in {self.id()}")
        flow.numbers, flow.times = zip(*(one for one in zip(flow.numbers, flow.times) if one[0] >= first))
        self.expect_order(flow)

    def expect_order_through(self, command, undoing):
        for _ in range(5):
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                self.change_amid(flow, command)
                await_packets(flow)
            self.expect_order(flow)
            self.router.tidegate(undoing)

    def test_a_packet_on_its_way_back_is_not_overtaken_as_its_peer_becomes_exempt(self):
        self.lay_slow_daemon()
        self.expect_order_through(EXEMPT, NOT_EXEMPT)

    def test_nor_as_its_source_changes_group(self):
        self.lay_slow_daemon()
        self.router.tidegate("group set shop --cap 100Mbps --shadow")
        self.expect_order_through(*(f"member move {group} {MEMBERS[0]} --wait" for group in ("shop", "acme")))

    def test_packets_that_wait_throughout_a_brief_exemption_do_not_follow_it(self):
        self.lay("10Mbps")
        for _ in range(5):
            with Flow(MEMBERS[0], CAP) as flow:
                self.pause_server(0.1)
                self.router.tidegate(EXEMPT)
                self.await_packet_threads()
                self.router.tidegate(NOT_EXEMPT)
                await_packets(flow)
            self.expect_order(flow)

    def test_known_issue_nor_if_their_thread_is_held_up_throughout(self):
        self.lay(cap=None)
        self.router.write_region(["lan0"], threads=1)
        self.start("10Mbps")
        with Flow(MEMBERS[0], 0.6 * CAP) as flow:
            await_packets(flow)
            with self.thread_paused("packets"):
                for command in EXEMPT, NOT_EXEMPT:
                    self.router.tidegate(command.removesuffix("--wait"))
                    time.sleep(0.03)
            self.router.tidegate("group set acme --cap 10Mbps --wait")
            first_after = await_later_packets(flow)
        self.expect_order_again(flow, first_after)

    def test_known_issue_nor_do_packets_overtake_by_the_other_tap_as_their_source_gets_a_large_cap(self):
        """After the pause, the kernel hands over even the packets of an address that has no cap."""
        self.lay_slow_daemon()
        for source in "100.64.0.100", "100.64.0.101":
            with Flow(source, 2 * CAP) as flow:
                self.pause_server(1.3)
                self.change_amid(flow, f"group set shop --cap 10Gbps --members {source} --wait")
                first_after = await_later_packets(flow)
            self.expect_order_again(flow, first_after)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, slow_write = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
