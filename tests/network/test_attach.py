"""Each kind of packet is capped and billed by an attached server.

Usage: test_attach.py TIDEGATE_PROGRAM [TEST]
"""
import random
import socket
import sys
import threading
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, skip_without_bpf
from flows import (CAP, LENGTH, STRICT, Flow, OffloadedFlow, TaggedFlow, fullest_second, socket_on,
                   socket_pair)
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest

ETH_P_ALL = 3


class Packets(RouterTest):
    def test_caps_marks_and_bills_both_families_in_both_directions(self):
        self.lay()
        for direction, inwards in (("egress", False), ("ingress", True)):
            with Flow(MEMBERS[0], CAP, inwards, True) as ipv4, Flow(MEMBERS[1], CAP, inwards, True) as ipv6:
                time.sleep(2.5)
            self.expect_full_cap(ipv4, ipv6)
            self.expect_bill(direction, ipv4, ipv6)
            self.assertGreater(min(ipv4.marked, ipv6.marked), 0)

    def test_caps_and_bills_jumbo_frames(self):
        self.lay()
        for host, device in (("customer", "eth0"), ("router", "lan0"), ("router", "wan0"),
                             ("internet", "eth0")):
            run(f"ip link set {device} mtu 9000", host)
        flow = Flow(MEMBERS[0], 2 * CAP / 6)
        flow.padding += bytes(5 * LENGTH)
        with flow:
            time.sleep(2.5)
        flow.times *= 6  # Each has the bytes of six.
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_a_quiet_address_keeps_its_traffic_beside_a_flood(self):
        def quiet_flow_passes():
            with Flow(NEIGHBOUR, CAP / 10) as quiet:
                time.sleep(1)
            return len(quiet.times) > 0.9 * quiet.sent
        self.lay()
        with Flow(MEMBERS[0], 3 * CAP) as flood:
            eventually(lambda: flood.sent > len(flood.times) + 3000)
            eventually(quiet_flow_passes, 20)

    def test_polices_tagged_frames(self):
        self.lay()
        with TaggedFlow(2 * CAP) as flow:
            time.sleep(2.5)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_polices_the_fragments_that_its_firewall_makes_anew(self):
        self.lay()
        run(["nft", "table inet own { chain through { type filter hook forward priority 0; "
             "ct state new accept; }; }"], "router")
        hop_by_hop = bytes([0, 0, 1, 4, 0, 0, 0, 0])
        size, sent = 3000, 0
        # While somebody captures packets, the kernel cannot reuse the fragments that came in.
        with made_on("router", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW)) as capture:
            capture.bind(("wan0", ETH_P_ALL))
            for source, options in ((OUTSIDE[1], b""), (OUTSIDE[1], hop_by_hop), (GATEWAYS[1], b"")):
                with (socket_on("internet", source, socket.SOCK_DGRAM) as sender,
                      socket_on("customer", MEMBERS[1], socket.SOCK_DGRAM) as receiver):
                    sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_HOPOPTS, options)
                    sender.sendto(bytes(size), receiver.getsockname())
                    receiver.settimeout(10)
                    self.assertEqual(len(receiver.recv(size)), size)
                sent += 8 + size + 3 * (48 + len(options))  # Three fragments.
        eventually(lambda: self.billed("ingress") >= sent, 20)
        self.assertEqual(self.billed("ingress"), sent)

        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(f"ping -c 1 -s {size} {GATEWAYS[1]}", "customer")  # The router's own fragments still pass.

    def transfer(self, member, inwards, size):
        """Sends so many bytes by TCP. Returns the seconds taken."""
        sender, listener = socket_pair(member, inwards, socket.SOCK_STREAM)
        content = random.Random(size).randbytes(size)
        with sender, listener:
            listener.listen()
            sender.settimeout(30)
            sender.connect(listener.getsockname())
            began = time.monotonic()
            threading.Thread(target=sender.sendall, args=(content,)).start()
            with listener.accept()[0] as receiver, receiver.makefile("rb") as reader:
                receiver.settimeout(30)
                self.assertTrue(reader.read(size) == content)
        return time.monotonic() - began

    def test_charges_offloaded_tcp_as_its_segments_behind_nat(self):
        self.lay()
        run(["nft", "table ip nat { chain out { type nat hook postrouting priority 100; "
             "oif wan0 masquerade; }; }"], "router")
        least = 0
        for cap, size in ((20_000_000, 3_000_000), (2_000_000_000, 50_000_000)):
            self.router.tidegate(f"group set acme --cap {cap}bps --wait")
            for member, inwards in zip(MEMBERS, (False, True)):
                self.assertGreater(self.transfer(member, inwards, size), 8 * size / cap - 0.05)
            least += size * 1500 // 1448
        for direction in ("egress", "ingress"):
            eventually(lambda: self.billed(direction) >= least, 20)
            self.assertLess(self.billed(direction), 1.15 * least)

    def test_offloaded_udp_fills_a_large_cap(self):
        self.lay("200Mbps")
        with OffloadedFlow(MEMBERS[0], 600e6) as flow:
            time.sleep(3)
        self.expect_full_cap(flow, cap=200e6)
        self.expect_bill("egress", flow)

    def test_offloaded_udp_keeps_its_order_when_the_kernel_takes_it_back(self):
        self.lay("10Gbps")
        with OffloadedFlow(MEMBERS[0], 400e6) as flow:
            for _ in range(30):
                self.pause_server(0.025)
                time.sleep(0.025)
        self.expect_order(flow)

    def test_a_ceiling_binds_only_its_address(self):
        self.lay("10Gbps")
        self.router.tidegate(f"ceiling set acme {NEIGHBOUR} --cap 20Mbps --wait")
        with Flow(NEIGHBOUR, 2 * CAP) as bound, Flow(MEMBERS[0], 2 * CAP) as free:
            time.sleep(2.5)
        self.expect_full_cap(bound)
        self.assertGreater(fullest_second(free), STRICT * CAP)
        self.expect_bill("egress", bound, free)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
