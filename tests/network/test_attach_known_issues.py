"""Open bugs of attached servers that belong to no other script. Each test shows one, and bounds it.

Usage: test_attach_known_issues.py TIDEGATE_PROGRAM [TEST]
"""
import os
import re
import socket
import struct
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, skip_without_bpf
from flows import CAP, STRICT, Flow, WrappedFlow, fullest_second
from layouts import lay_bridge, on_router
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from test_attach_handover import longest_gap
from test_attach_xdp import XdpTest

GONE = "the known issue has gone"
NO_OPERATIONS = bytes([1, 1, 1, 0])  # IPv4 options.


class KnownIssues(RouterTest):
    def test_known_issue_polices_a_pseudowire_that_begins_like_ip_and_what_ppp_splits(self):
        self.lay("blocked")
        lay_bridge()
        with (WrappedFlow(MEMBERS[0], 0x8847, "00010140 420000000004 020000000003 0800") as mpls,
              WrappedFlow(MEMBERS[0], 0x8864, "1100 0001 0580 003d c0000001 0021") as multilink,
              WrappedFlow(MEMBERS[0], 0x8848, "00010140") as plain):
            eventually(lambda: min(mpls.sent, multilink.sent, plain.sent) > 100)
        self.assertTrue(mpls.times and multilink.times, GONE)
        self.assertEqual(plain.times, [])

    def test_known_issue_blocks_what_an_encrypted_tunnels_device_carries_to_a_member(self):
        self.lay(cap=None)
        inner, ends = "192.0.2.2", (GATEWAYS[0], MEMBERS[0])
        for host, (near, far) in ("router", ends), ("customer", ends[::-1]):
            try:
                run("ip link add secret up type xfrm dev lo if_id 5", host)
            except AssertionError:
                self.skipTest("it takes IPsec")
            for way, outer in ("out", f"src {near} dst {far}"), ("in", f"src {far} dst {near}"):
                tunnel = f"{outer} proto esp spi 256 mode tunnel"
                run(f"ip xfrm state add {tunnel} if_id 5 enc cbc(aes) 0x{32 * '1'}", host)
                run(f"ip xfrm policy add dst {inner} dir {way} if_id 5 tmpl {tunnel}", host)
        run(f"ip address add {inner} dev lo", "customer")
        on_router(f"ip route add {inner} dev secret")
        self.start("blocked")
        self.router.tidegate(f"group set acme --members {MEMBERS[0]} {inner} --wait")
        gaps = self.gap_seconds()
        with Flow(inner, CAP / 100, inwards=True) as flow:
            eventually(lambda: self.gap_seconds() > gaps + 4, 30)
        self.assertTrue(flow.times, GONE)

    def test_known_issue_forwards_while_its_server_restarts_after_a_crash(self):
        self.lay()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: flow.times)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
            self.router.start_server()
            ready = time.time()
            eventually(lambda: fullest_second(flow, since=ready) > 0.8 * CAP, 10)
        self.expect_full_cap(flow)
        self.assertGreater(longest_gap(flow), 0.3, GONE)
        print(f"Known issue of a crash shows: nothing passed for {longest_gap(flow):.1f} s")

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "it takes two processors")
    def test_known_issue_packets_that_have_waited_keep_a_transmit_queue_that_goes_by_the_processor(self):
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        self.lay(cap=None)
        on_router("ip link delete wan0",
                  "ip link add wan0 up numtxqueues 2 type veth peer name eth0 numrxqueues 2 netns internet",
                  "ip address add 198.51.100.1/24 dev wan0", "tc qdisc add dev wan0 root mq")
        for step in "link set eth0 up", f"address add {OUTSIDE[0]}/24 dev eth0", "route add default dev eth0":
            run(f"ip {step}", "internet")
        daemons, senders = cores - {max(cores)}, {max(cores)}
        for queue, its_cores in enumerate((daemons, senders)):
            mask = sum(1 << core for core in its_cores).to_bytes(max(cores) // 32 * 4 + 4, "big").hex(",", 4)
            run(["sh", "-c", f"echo {mask} > /sys/class/net/wan0/queues/tx-{queue}/xps_cpus"], "router")
        os.sched_setaffinity(0, daemons)
        self.start()
        os.sched_setaffinity(0, senders)
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 2000, 20)
        by_queue = re.findall(r"(\d+) pkt", run("tc -stats class show dev wan0", "router"))
        self.assertGreater(int(by_queue[0]), 100, GONE)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)
        self.expect_bill("egress", flow)

    def test_known_issue_a_flow_stays_in_order_through_handovers(self):
        self.lay()
        with Flow(MEMBERS[0], 2 * CAP) as full, Flow(MEMBERS[0], CAP / 2, inwards=True) as light:
            for _ in range(2):
                self.router.replace_server()
        self.assertLessEqual(fullest_second(full), STRICT * CAP)
        for flow in full, light:
            numbers = [number for _, number in sorted(zip(flow.times, flow.numbers))][100:]  # After ARP.
            self.assertTrue(numbers)
            if overtaken := sum(one > later for one, later in zip(numbers, numbers[1:])):
                print(f"Known issue of order in a handover shows: {overtaken} of {len(numbers)} packets")
            self.assertLessEqual(overtaken, 2)


class KnownIssuesInTheDriver(XdpTest):
    def test_known_issue_a_packet_that_is_left_to_the_kernel_is_not_overtaken(self):
        self.lay("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        flow, count = Flow(MEMBERS[0], CAP), 40
        flow.threads = flow.threads[1:]  # It only receives.
        run("tc qdisc add dev eth0 root tbf rate 8kbit burst 2k limit 1m", "customer")  # It gathers a batch.
        with flow:
            for number in range(count):
                if number == count - 1:
                    run("tc qdisc change dev eth0 root tbf rate 1gbit burst 1m limit 1m", "customer")
                options = [(socket.SOL_IP, socket.IP_RETOPTS, NO_OPERATIONS)] * (number % 10 == 0)
                flow.sender.sendmsg([struct.pack("q", number), flow.padding], options, 0, flow.target)
            eventually(lambda: len(flow.numbers) == count, 10)
        usual = [number for number in flow.numbers if number % 10 != 0]
        self.assertEqual(usual, sorted(usual))
        if flow.numbers != sorted(flow.numbers):
            print(f"Known issue of order at XDP shows: packets arrived as {flow.numbers}")


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
