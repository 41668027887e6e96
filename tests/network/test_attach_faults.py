"""The promises and the bills, judged by the packets that leave two attached routers while nodes fail.

The region is that of test_attach_region.py. Its relay carries nothing here, but counts among the servers.

Usage: test_attach_faults.py TIDEGATE_PROGRAM SLEWED_CLOCK_LIBRARY [TEST]
"""
import bisect
import json
import os
import multiprocessing
import pathlib
import signal
import socket
import sys
import tempfile
import time
import unittest
from contextlib import ExitStack, contextmanager
from unittest import mock

from attached_router import MEMBERS, skip_without_bpf
from flows import CAP, LENGTH, STRICT, Flood, Flow, fullest_second
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from test_attach_region import ALLOCATORS, SERVERS, Region

LOOSE_MEMBER = "100.64.0.77"
LEASE = 0.4
EVEN_SHARE = CAP / len(SERVERS)


def steer_by_mark():
    """A socket's mark is 1 for the first router, and 2 for the second."""
    routers = {"customer": ("100.64.0.1", "10.0.2.2"), "internet": ("198.51.100.1", "10.0.3.2")}
    for host, gateways in routers.items():
        run("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.second.rp_filter=0", host)
        for mark, gateway in enumerate(gateways, 1):
            run(f"ip rule add fwmark {mark} table {mark}", host)
            run(f"ip route add default via {gateway} table {mark}", host)
    run("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lan0.rp_filter=0", "router2")


class OwnProcessFlow(Flow):
    """Six senders in one Python process reach only three quarters of their rates."""

    def __enter__(self):
        self.threads = self.threads[1:]
        self.process = multiprocessing.Process(target=self.send_all, daemon=True)
        self.process.start()
        return super().__enter__()

    def __exit__(self, *_):
        self.process.kill()
        self.process.join()
        super().__exit__()


def flows_through_both(member, bits_per_second, inwards=False):
    flows = [OwnProcessFlow(member, bits_per_second, inwards) for _ in range(2)]
    for mark, flow in enumerate(flows, 1):
        flow.sender.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, mark)
    return flows


def fullest_between(flows, start, end):
    """The bits of the fullest second that lies between the two times."""
    times = sorted(at for flow in flows for at in flow.times if start <= at <= end)
    return 8 * LENGTH * max((bisect.bisect(times, at + 1) - i for i, at in enumerate(times)), default=0)


def longest_excess(flows):
    """In seconds: how long every second that ended was over the cap."""
    times = sorted(at for flow in flows for at in flow.times)
    longest, began = 0, None
    for i, at in enumerate(times):
        if 8 * LENGTH * (i + 1 - bisect.bisect(times, at - 1)) <= STRICT * CAP:
            began = None
        else:
            began = began or at
            longest = max(longest, at - began)
    return longest


@contextmanager
def dropping(match, host=None):
    """Drops what that host's nodes would receive or send."""
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}; "
                     for hook in ("input", "output"))
    run(["nft", f"table ip cut {{ {chains} }}"], host)
    yield
    run("nft delete table ip cut", host)


class Faults(RouterTest):
    def setUp(self):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.router = Region(self.program, folder)
        self.addCleanup(self.router.close)
        steer_by_mark()
        for node in (*ALLOCATORS, *SERVERS):
            self.router.start(node)
        eventually(self.router.is_ready)
        self.router.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set shop --cap 20Mbps --mode loose --members {LOOSE_MEMBER} --wait")
        self.out = flows_through_both(MEMBERS[0], 1.2 * CAP)
        self.back = flows_through_both(MEMBERS[0], 1.2 * CAP, inwards=True)
        self.loose = flows_through_both(LOOSE_MEMBER, 1.2 * CAP)

    @contextmanager
    def traffic(self):
        with ExitStack() as running:
            for flow in (*self.out, *self.back, *self.loose):
                running.enter_context(flow)
            self.wait_for_full_caps()
            yield

    def wait_for_full_caps(self):
        """The time that this may take is owed only to nodes that get their CPU, so the lab judges it."""
        since = time.time()

        def are_full():
            time.sleep(0.3)
            return all(fullest_second(*flows, since=since) > 0.9 * CAP
                       for flows in (self.out, self.back, self.loose))
        eventually(are_full)

    def recover(self):
        eventually(self.router.is_ready)
        self.wait_for_full_caps()

    @contextmanager
    def paused(self, *nodes):
        for node in nodes:
            self.router.nodes[node].send_signal(signal.SIGSTOP)
        yield
        for node in nodes:
            self.router.nodes[node].send_signal(signal.SIGCONT)

    @contextmanager
    def dead(self, *nodes):
        for node in nodes:
            self.router.kill(node)
        yield
        for node in nodes:
            self.router.start(node)

    def expect_even_shares(self, routers, start, end):
        for flows in (self.out, self.back, self.loose):
            for router in routers:
                self.assertLessEqual(fullest_between([flows[router]], start, end), STRICT * EVEN_SHARE)

    def expect_caps(self, since=0.0):
        self.expect_full_cap(*self.out, since=since)
        self.expect_full_cap(*self.back, since=since)
        self.assertLess(longest_excess(self.loose), 3)

    def bills(self):
        """For each cap, its usage and the bytes that have arrived."""
        caps = (("acme", "egress", self.out), ("acme", "ingress", self.back), ("shop", "egress", self.loose))
        return [(self.billed(direction, group), LENGTH * sum(len(flow.times) for flow in flows))
                for group, direction, flows in caps]

    def expect_exact_bills(self):
        eventually(lambda: all(billed >= arrived for billed, arrived in self.bills()), 20)
        for billed, arrived in self.bills():
            self.assertEqual(billed, arrived)

    def test_while_daemons_are_paused_cut_off_and_replaced(self):
        with self.traffic():
            for fault in (self.paused("s1"), dropping("ip daddr 10.0.0.0/23", "router2")):
                with fault:
                    began = time.time()
                    self.wait_for_full_caps()  # Through the other router alone.
                    time.sleep(0.5)
                    self.expect_even_shares([1], began + LEASE, time.time())
                self.recover()
            for seconds in (0.03, 0.15, 0.45):
                with self.paused("s0"):
                    time.sleep(seconds)
                time.sleep(0.4)
            self.recover()
            for node in ("s0", "s1"):
                old = self.router.nodes[node]
                self.router.start(node)
                self.assertEqual(old.wait(60), 0)
            self.recover()
        self.expect_caps()
        self.expect_exact_bills()

    def test_while_allocators_are_paused_cut_off_and_killed(self):
        with self.traffic():
            for fault in (self.paused("a0"), self.dead("a1"), dropping("ip daddr 10.0.0.1 th dport 7402")):
                with fault:
                    self.wait_for_full_caps()
                self.recover()
            for fault in (self.paused("a0", "a1"), dropping("ip daddr 10.0.0.1 th dport 7400-7402"),
                          self.dead(*ALLOCATORS)):
                with fault:
                    began = time.time()
                    eventually(lambda: all(fullest_second(flow, since=began + 2 * LEASE) > 0.8 * EVEN_SHARE
                                           for flow in self.out + self.back))
                    self.expect_even_shares([0, 1], began + LEASE, time.time())
                self.recover()
        self.expect_caps()
        self.expect_exact_bills()

    def test_while_daemons_crash(self):
        with self.traffic():
            for nodes in (["s0"], ["s1", "a0"], ["s0", "s1"]):
                with self.dead(*nodes):
                    time.sleep(0.5)
                self.recover()
        self.expect_caps()
        # Each crash may lose one sample, of a second.
        eventually(lambda: all(billed >= arrived - 4 * CAP / 8 for billed, arrived in self.bills()), 20)
        for billed, arrived in self.bills():
            self.assertLessEqual(billed, arrived)
        intervals = json.loads(self.router.tidegate("usage acme --from 1h --json"))["intervals"]
        self.assertLessEqual({"s0", "s1"}, {gap["server"] for one in intervals for gap in one["gaps"]})

    def test_a_cut_binds_a_kernel_whose_daemon_cannot_hear_of_it(self):
        with self.traffic():
            for fault in (self.paused("s1"), dropping("ip daddr 10.0.0.0/23", "router2"), self.dead("s1")):
                self.router.tidegate("group set acme --cap 10Gbps --wait")
                raised = time.time()
                eventually(lambda: fullest_second(*self.out, since=raised) > 2 * CAP)
                with fault:
                    self.router.tidegate("group set acme --cap 20Mbps")
                    saved = time.time()
                    time.sleep(3.2)
                self.recover()
                for flows in (self.out, self.back):
                    self.assertLessEqual(fullest_second(*flows, since=saved + 2), STRICT * CAP)
        for billed, arrived in self.bills():
            self.assertLessEqual(billed, arrived)


class SlewedClock(RouterTest):
    def test_the_kernel_keeps_the_cap_by_the_raw_clock(self):
        self.enterContext(mock.patch.dict(os.environ, LD_PRELOAD=slewed_clock))
        self.lay("100Mbps")
        with Flood(MEMBERS[0]) as flood:
            eventually(lambda: self.kernel_decides(flood))
            for pause in (0.015, 0.05, 0.3):
                time.sleep(1.2)
                self.pause_server(pause)
            time.sleep(1.2)
        flood.times = [at / 1.1 for at in flood.times]
        self.expect_full_cap(flood, cap=100e6)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, slewed_clock = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
