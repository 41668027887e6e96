"""Open bugs of attached servers that belong to no other script. Each test shows one, and bounds it.

Usage: test_attach_known_issues.py TIDEGATE_PROGRAM [TEST]
"""
import json
import os
import re
import socket
import struct
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, skip_without_bpf
from flows import CAP, LENGTH, STRICT, Flow, answers, fullest_second, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from test_attach_handover import longest_gap
from test_attach_xdp import XdpTest
from wiring import on_router

GONE = "the known issue has gone"
BEYOND = "192.0.2.2"  # On the far side of IPsec.
NO_OPERATIONS = bytes([1, 1, 1, 0])  # IPv4 options.


class KnownIssues(RouterTest):
    def test_known_issue_packets_that_have_waited_pass_three_nested_tunnels(self):
        """They wait at their exit because of NAT. Only kernels that limit the nesting of tunnels show it."""
        self.lay(cap=None)
        for host, lowest, near, far in ("router", "wan0", 1, 2), ("internet", "eth0", 2, 1):
            run(f"ip link set {lowest} mtu 1800", host)
            run(f"ip address add 172.16.0.{near}/24 dev {lowest}", host)
            for n in 1, 2, 3:
                run(f"ip link add vx{n} up mtu {1800 - 50 * n} type vxlan id {n} remote 172.16.{n - 1}.{far} "
                    "dstport 4789", host)
                run(f"ip address add 172.16.{n}.{near}/24 dev vx{n}", host)
        on_router(f"ip route add {OUTSIDE[0]} via 172.16.3.2",
                  ["nft", "table ip nat { chain in { type nat hook prerouting priority -100; "
                   f"iif lan0 meta l4proto udp dnat to {OUTSIDE[0]}; }}; }}"])
        run("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.vx3.rp_filter=0", "internet")
        eventually(lambda: answers("router", OUTSIDE[0]))
        self.start()
        flow = Flow(MEMBERS[0], 2 * CAP)
        flow.target = GATEWAYS[0], flow.target[1]
        with flow:
            eventually(lambda: flow.sent > 8000)
            flow.send = lambda _: None
            time.sleep(0.5)  # Its receiver would take the pause before the last packet for the end.
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)
        eventually(lambda: self.billed("egress") >= LENGTH * len(flow.times), 20)
        self.assertLessEqual(self.billed("egress"), LENGTH * flow.sent)
        last = json.loads(run("ip -json -stats link show vx1", "router"))[0]
        if refused := last["stats64"]["tx"]["errors"]:
            print(f"Known issue of nested tunnels shows: {refused} were refused, {len(flow.times)} passed")

    def test_known_issue_does_not_bill_what_a_switch_floods_for_a_member_on_another_machine(self):
        self.lay_uplink(cap=None)
        on_router("ip address flush dev lan0", "ip address flush dev wan0", "ip link add br0 up type bridge",
                  "ip link set lan0 master br0", "ip link set wan0 master br0")
        run(f"ip route add {MEMBERS[0]} dev eth0", "internet")
        run(f"ip neighbour add {MEMBERS[0]} lladdr 02:00:00:00:00:77 dev eth0", "internet")
        self.start("10Gbps")
        with Flow(MEMBERS[0], CAP / 10, inwards=True) as flow:
            eventually(lambda: flow.sent > 200)
        self.assertEqual(flow.times, [])
        eventually(lambda: self.billed("ingress") > 0, 20)  # If not, it has gone.
        self.assertLessEqual(self.billed("ingress"), LENGTH * flow.sent)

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


class KnownIssuesOfIpsec(RouterTest):
    def lay_ipsec(self, host, ends, beyond, by_device=False):
        """For packets to or from `beyond`, on the host. The router has the first of the ends."""
        link = "if_id 5" if by_device else ""
        for end, (near, far), out, back in ("router", ends, "dst", "src"), (host, ends[::-1], "src", "dst"):
            sent, taken = (f"src {one} dst {other} proto esp spi 256 mode tunnel"
                           for one, other in ((near, far), (far, near)))
            try:
                run("ip link add secret up type xfrm dev lo if_id 5", end)
                for tunnel in sent, taken:
                    run(f"ip xfrm state add {tunnel} {link} enc cbc(aes) 0x{32 * '1'}", end)
            except AssertionError:
                self.skipTest("it takes IPsec")
            for way, side, tunnel in ("out", out, sent), ("in", back, taken), ("fwd", back, taken):
                run(f"ip xfrm policy add {side} {beyond} dir {way} {link} tmpl {tunnel}", end)
        run(f"ip address add {beyond} dev lo", host)
        on_router(f"ip route add {beyond} " + ("dev secret" if by_device else f"via {ends[1]}"))

    def test_known_issue_bills_the_inner_length_of_fragments_that_a_policy_encrypts(self):
        self.lay(cap=None)
        self.lay_ipsec("internet", ("198.51.100.1", OUTSIDE[0]), BEYOND)
        run("ip link set eth0 mtu 1000", "customer")
        self.start()
        ends = ("customer", MEMBERS[0]), ("internet", BEYOND)
        sockets = [socket_on(*end, socket.SOCK_DGRAM) for end in ends]
        time.sleep(2)  # Until the gap of the start has closed.
        gap = self.gap_seconds()
        with Flow(MEMBERS[0], CAP / 100, sockets=sockets) as flow:
            eventually(lambda: len(flow.times) > 50 and self.gap_seconds() > gap + 3, 30)
        inner, most_added = LENGTH + 20, 2 * 61  # For both fragments.
        eventually(lambda: self.billed("egress") > inner * flow.sent, 20)  # If not, it has gone.
        self.assertLessEqual(self.billed("egress"), (inner + most_added) * flow.sent)

    def upload_with_a_priority(self, member, *commands):
        self.lay(cap=None)
        self.lay_ipsec("customer", (GATEWAYS[0], MEMBERS[0]), BEYOND)
        on_router(["nft", "table ip own { chain in { type filter hook prerouting priority 0; "
                   "meta priority set 1; }; }"], *commands)
        self.start()
        self.router.tidegate(f"group set acme --members {member} --wait")
        with Flow(BEYOND, 2 * CAP) as flow:
            eventually(lambda: flow.sent > 8000)
        return flow

    def test_bills_and_blocks_the_outer_address_though_a_rule_sets_the_priority(self):
        self.expect_bill("egress", self.upload_with_a_priority(MEMBERS[0]))
        self.router.tidegate("group set acme --cap blocked --wait")
        with Flow(BEYOND, CAP / 100) as flow:
            eventually(lambda: flow.sent > 50)
        self.assertEqual(flow.times, [])

    def test_known_issue_an_inner_members_packets_may_wait_though_a_filter_accepts_them_too(self):
        flow = self.upload_with_a_priority(BEYOND, "tc qdisc add dev lan0 clsact",
                                           "tc filter add dev lan0 ingress u32 match u32 0 0 classid :1")
        self.assertLess(len(flow.times), flow.sent / 4, GONE)
        eventually(lambda: self.billed("egress") >= LENGTH * len(flow.times), 20)
        self.assertLessEqual(self.billed("egress"), LENGTH * flow.sent)

    def test_an_inner_members_packets_may_wait_though_a_rule_sets_their_priority(self):
        flow = self.upload_with_a_priority(BEYOND)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)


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
