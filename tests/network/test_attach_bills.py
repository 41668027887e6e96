"""What an attached server bills of packets that are dropped before a port, behind it, or in its queue.

Usage: test_attach_bills.py TIDEGATE_PROGRAM [TEST]
"""
import fcntl
import ipaddress
import itertools
import json
import random
import re
import select
import socket
import struct
import sys
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, attach_program, lay_link,
                             skip_without_bpf, slow_down, speed_up)
from flows import (CAP, LENGTH, SO_RCVBUFFORCE, STRICT, UDP_SEGMENT, Flow, answers, fullest_second, ip_header,
                   socket_on, socket_pair)
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import TUNSETIFF, bridge_over, filter_all, nft, on_router, open_tun

TAP_WITH_VIRTIO_HEADERS, VIRTIO_NET_HDR_GSO_UDP, VIRTIO_NET_HDR_GSO_UDP_L4 = 0x5002, 3, 5

# return protocol == htons(ETH_P_IPV6) ? TCX_DROP : TCX_NEXT
DROP_IPV6 = "6112100000000000 b7000000ffffffff 5502010086dd0000 b700000002000000 9500000000000000"


class Bills(RouterTest):
    def expect_drops_to_be_billed_only_behind_the_port(self, coming_in):
        """`coming_in` is the direction whose packets meet the port before the firewall."""
        nft("table ip own { chain through { type filter hook forward priority 0; "
            f"ip saddr {NEIGHBOUR} counter drop; ip daddr {NEIGHBOUR} counter drop; }}; }}")
        for rule, direction in enumerate(("egress", "ingress")):
            inwards = direction == "ingress"
            with Flow(MEMBERS[0], CAP, inwards) as passed, Flow(NEIGHBOUR, CAP, inwards):
                eventually(lambda: len(passed.times) > 200)
            dropped = int(re.findall(r"bytes (\d+)", run("nft list table ip own", "router"))[rule])
            crossed = LENGTH * len(passed.times) + (dropped if direction == coming_in else 0)
            self.assertGreater(dropped, 0)
            eventually(lambda: self.billed(direction) >= crossed, 20)
            self.assertEqual(self.billed(direction), crossed)

    def test_a_members_port_bills_the_uploads_that_the_firewall_drops_and_no_such_download(self):
        self.lay("10Gbps")
        self.expect_drops_to_be_billed_only_behind_the_port("egress")

    def test_an_uplink_bills_the_downloads_that_the_firewall_drops_and_no_such_upload(self):
        self.lay_uplink("10Gbps")
        self.expect_drops_to_be_billed_only_behind_the_port("ingress")

    def test_bills_no_more_than_arrives_while_the_kernel_has_no_memory_for_a_new_group(self):
        self.lay("10Gbps")
        self.router.tidegate("group set acme --members 192.0.2.1 --wait")
        nft("table ip own { chain c { type filter hook forward priority 0; "
            f"ip daddr {NEIGHBOUR} drop; }}; }}")
        rows = [f"g{i},strict,10Gbps,10Gbps,11.0.{i >> 8}.{i & 255}" for i in range(30_000)]
        file = self.router.folder / "groups.csv"
        file.write_text("\n".join(["name,mode,ingress_cap,egress_cap,members", *rows,
                                   f"last,strict,10Gbps,10Gbps,{NEIGHBOUR} {MEMBERS[0]}\n"]))
        with Flow(NEIGHBOUR, CAP, inwards=True):
            self.router.tidegate(f"import {file} --wait")
            with Flow(MEMBERS[0], CAP, inwards=True) as passed:
                time.sleep(0.5)
        eventually(lambda: self.billed("ingress", "last") > 0, 20)
        time.sleep(2)
        self.assertLessEqual(self.billed("ingress", "last"), LENGTH * len(passed.times))

    def expect_no_bill_for_what_a_full_queue_refuses(self, device, direction):
        slow_down(device, "1mbit")
        with Flow(MEMBERS[0], 4 * CAP, inwards=direction == "ingress") as flow:
            time.sleep(1)
            speed_up(device)
            time.sleep(0.3)
        self.assertLess(len(flow.times), 0.7 * flow.sent)
        self.expect_bill(direction, flow)

    def test_does_not_bill_what_the_full_queue_of_a_members_port_refuses(self):
        self.lay("10Gbps")
        self.expect_no_bill_for_what_a_full_queue_refuses("lan0", "ingress")

    def test_does_not_bill_what_the_full_queue_of_an_uplink_refuses(self):
        self.lay_uplink("10Gbps")
        self.expect_no_bill_for_what_a_full_queue_refuses("wan0", "egress")

    def test_what_the_full_queue_below_an_attached_bridge_refuses_is_not_billed_or_is_a_gap(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        self.router.write_region(["br0"])
        self.start("10Gbps")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        slow_down("lan0", "1mbit")
        with Flow(MEMBERS[0], 4 * CAP, inwards=True) as flow:
            time.sleep(1)
            speed_up("lan0")
            time.sleep(0.3)
        self.assertLess(len(flow.times), 0.7 * flow.sent)
        time.sleep(3)
        self.assertTrue(self.billed("ingress") == LENGTH * len(flow.times) or self.gap_seconds() > before)

    def test_a_loss_that_it_could_not_trace_is_a_gap(self):
        self.lay_uplink("10Gbps")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1)
        self.expect_bill("egress", flow)
        self.assertEqual(self.gap_seconds(), before)
        run("tc qdisc add dev wan0 root pfifo limit 0", "router")
        with Flow(MEMBERS[0], CAP) as lost:
            time.sleep(1)
        eventually(lambda: self.gap_seconds() > before, 20)
        self.assertLess(self.billed("egress"), LENGTH * (len(flow.times) + lost.sent / 10))

    def test_does_not_bill_what_a_queue_refuses_while_nobody_watches_it(self):
        self.lay_uplink("10Gbps")
        run(f"tc qdisc add dev wan0 root bfifo limit {LENGTH + 50}", "router")
        lost = Flow(MEMBERS[0], CAP)
        lost.padding += bytes(80)
        with Flow(MEMBERS[0], CAP / 10) as flow:
            time.sleep(0.5)  # Until a new queue is no longer traced.
            with self.thread_paused("queues"):  # As when it waits for the kernel's lock.
                time.sleep(0.3)
                with lost:
                    eventually(lambda: lost.sent > 300)
        self.expect_bill("egress", flow)

    def test_does_not_bill_the_few_packets_that_an_outgoing_filter_drops(self):
        self.lay_uplink("10Gbps")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        self.assertTrue(answers("router", OUTSIDE[1]))
        attach_program("wan0", "egress", DROP_IPV6)
        with Flow(MEMBERS[0], CAP) as flow, Flow(MEMBERS[1], CAP / 100):
            time.sleep(1)
        self.expect_bill("egress", flow)
        self.assertEqual(self.gap_seconds(), before)

    def test_a_program_that_is_attached_under_traffic_is_a_gap(self):
        self.lay_uplink("10Gbps")
        with Flow(MEMBERS[1], CAP / 100):
            time.sleep(3)
            before = self.gap_seconds()
            attach_program("wan0", "egress", DROP_IPV6)
            eventually(lambda: self.gap_seconds() > before, 10)

    def test_known_issue_does_not_bill_what_a_queue_takes_and_drops_later(self):
        self.lay_uplink("10Gbps")
        slow_down("wan0", "1mbit")
        run("tc qdisc add dev wan0 parent 1:1 pfifo limit 1000", "router")
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(0.3)
            run("tc qdisc delete dev wan0 root", "router")
        eventually(lambda: self.billed("egress") > LENGTH * len(flow.times), 20)
        time.sleep(2)
        self.assertLessEqual(self.billed("egress"), LENGTH * min(flow.sent, len(flow.times) + 1000))

    def test_a_few_packets_that_a_driver_drops_leave_a_gap(self):
        self.lay_uplink("10Gbps")
        run("ip link set eth0 mtu 1280", "internet")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        with Flow(MEMBERS[0], CAP / 100):
            time.sleep(0.3)
        eventually(lambda: self.gap_seconds() > before, 20)

    def lay_guest_on_a_tap(self):
        self.lay(cap=None)
        tap = self.enterContext(made_on("router", lambda: open("/dev/net/tun", "r+b", buffering=0)))
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"guest", TAP_WITH_VIRTIO_HEADERS))
        on_router("ip link set guest up txqueuelen 100", f"ip route add {NEIGHBOUR} dev guest",
                  f"ip neighbour add {NEIGHBOUR} lladdr 02:00:00:00:00:05 dev guest")
        self.router.write_region(["lan0", "guest"])
        self.start("10Gbps")
        return tap

    def test_known_issue_bills_a_datagram_that_a_guest_leaves_to_be_fragmented_as_it_arrives(self):
        tap = self.lay_guest_on_a_tap()
        run("ethtool -K wan0 tx off", "router")
        self.assertTrue(all(answers("router", address) for address in OUTSIDE))
        router = run("cat /sys/class/net/guest/address", "router").replace(":", "")
        link = bytes.fromhex(router + "020000000005")
        wire = made_on("internet", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
        self.enterContext(wire).settimeout(20)

        def bytes_that_arrive(is_ipv4, kind, size):
            ends = b"".join(ipaddress.ip_address(one).packed
                            for one in ((NEIGHBOUR, OUTSIDE[0]) if is_ipv4 else (MEMBERS[1], OUTSIDE[1])))
            ip = (ip_header(NEIGHBOUR, OUTSIDE[0], socket.IPPROTO_UDP, 8 + size) if is_ipv4 else
                  struct.pack("!IHBB", 6 << 28, 8 + size, socket.IPPROTO_UDP, 64) + ends)
            ether_type = 0x0800 if is_ipv4 else 0x86dd
            wire.bind(("eth0", ether_type))
            tap.write(struct.pack("BBHHHH", 1, kind, 22 + len(ip), 1200, 14 + len(ip), 6) + link
                      + struct.pack("!H", ether_type) + ip + struct.pack("!4H", 9, 9, 8 + size, 0)
                      + b"last".rjust(size))
            pieces = [b""]
            while not pieces[-1].endswith(b"last"):
                pieces.append(wire.recv(2000))
            return sum(len(piece) for piece in pieces if ends in piece)
        arrived = sum(itertools.starmap(bytes_that_arrive, itertools.product(
            (True, False), (VIRTIO_NET_HDR_GSO_UDP, VIRTIO_NET_HDR_GSO_UDP_L4), (2400, 4000, 20_000))))
        self.stop()  # It books its last usage.
        # Each of the 18 fragments of IPv4 that lack a UDP header is billed one. If not, it has gone.
        self.assertEqual(self.billed("egress"), arrived + 18 * 8)

    def test_takes_no_six_datagrams_for_seven_fragments_that_would_be_as_long(self):
        self.lay(cap=None)
        tun = self.enterContext(open_tun("router"))
        on_router(f"ip route add {OUTSIDE[1]} dev tun0")
        self.start("unlimited")
        self.assertTrue(answers("customer", GATEWAYS[1]))
        with socket_on("customer", MEMBERS[1], socket.SOCK_DGRAM) as sender:
            sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1000)
            sender.sendto(b"last".rjust(6000), (OUTSIDE[1], 9))
        eventually(lambda: select.select([tun], [], [], 0)[0] and tun.read(2000).endswith(b"last"), 20)
        self.stop()
        self.assertEqual(self.billed("egress"), 6 * 1048)

    def test_a_guest_that_does_not_read_its_tap_soon_costs_no_bytes_and_no_gaps(self):
        tap = self.lay_guest_on_a_tap()

        def stands_still():
            before = self.billed("ingress"), self.gap_seconds()
            time.sleep(2.5)
            return all(before) and before == (self.billed("ingress"), self.gap_seconds())
        with Flow(NEIGHBOUR, CAP / 10, inwards=True):
            eventually(stands_still, 20)
            billed, gaps = self.billed("ingress"), self.gap_seconds()
            eventually(lambda: tap.read(2000) and self.billed("ingress") > billed, 20)
            eventually(lambda: self.gap_seconds() > gaps, 20)

    def test_a_queue_that_is_deleted_with_its_backlog_leaves_a_gap(self):
        self.lay_uplink("10Gbps")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        slow_down("wan0", "8kbit")
        with Flow(MEMBERS[0], CAP / 10):
            time.sleep(0.3)
        run("tc qdisc delete dev wan0 root", "router")
        eventually(lambda: self.gap_seconds() > before, 20)

    def test_a_queue_that_keeps_dropping_its_oldest_packet_keeps_leaving_gaps(self):
        self.lay_uplink("10Gbps")
        slow_down("wan0", "1mbit")
        run("tc qdisc add dev wan0 parent 1:1 pfifo_head_drop limit 10", "router")
        with Flow(MEMBERS[0], CAP / 10):
            eventually(lambda: self.gap_seconds() > 5, 30)

    def test_bills_all_when_a_successor_crashes_before_its_first_sample(self):
        self.lay("10Gbps")
        took = 0

        def takes_over_in_mid_second():
            """Samples are taken at each whole second. So it has none, and none is on its way to the disk."""
            nonlocal took
            time.sleep((0.55 - took - time.time()) % 1)
            began = time.time()
            self.router.replace_server()
            arrived = len(flow.times)
            eventually(lambda: len(flow.times) > arrived + 100)
            took = time.time() - began
            return 0.35 < time.time() % 1 < 0.75
        with Flow(MEMBERS[0], CAP) as flow:
            eventually(takes_over_in_mid_second, 120)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
        self.router.start_server()
        self.expect_bill("egress", flow)

    def test_bills_a_fast_sender_whose_packets_leave_by_two_devices(self):
        self.lay(cap=None)
        lay_link("wan1", "internet", ("203.0.113.1",), ("203.0.113.2",), "eth1")
        self.start("unlimited")
        with (socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM) as sender,
              socket_on("internet", "0.0.0.0", socket.SOCK_DGRAM, 9) as receiver):
            receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
            self.assertTrue(answers("router", OUTSIDE[0]) and answers("router", "203.0.113.2"))
            for target in random.Random(0).choices((OUTSIDE[0], "203.0.113.2"), k=5000):
                sender.sendto(bytes(72), (target, 9))
            arrived = 0
            while select.select([receiver], [], [], 1)[0]:
                arrived += 28 + len(receiver.recv(100))
        eventually(lambda: self.billed("egress") >= arrived > 0, 20)
        self.assertEqual(self.billed("egress"), arrived)

    def test_names_the_top_talkers_of_what_the_kernel_decides(self):
        self.lay("10Gbps")
        with Flow(MEMBERS[1], 3 * CAP) as heavy, Flow(NEIGHBOUR, CAP) as light:
            time.sleep(3)
        self.expect_bill("egress", heavy, light)
        self.assertLess(self.router.handed_over(), light.sent / 10)
        answer = json.loads(self.router.tidegate("explain acme --json"))["egress"]
        self.assertEqual([one["address"] for one in answer["top_talkers"]], [MEMBERS[1], NEIGHBOUR])
        for talker, flow in zip(answer["top_talkers"], (heavy, light)):
            self.assertAlmostEqual(talker["forwarded_bps"] / answer["forwarded"]["mean_bps"],
                                   len(flow.times) / len(heavy.times + light.times), delta=0.1)

    def test_bills_a_mirrored_packet_once(self):
        self.lay("10Gbps")
        run("ip link add mirror0 up type veth peer name mirror1", "router")
        run("ip link set mirror1 up", "router")
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 action mirred egress mirror dev mirror0",
            "router")
        time.sleep(0.5)  # For the daemon to see the device.
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(0.5)
        self.expect_bill("egress", flow)
        self.expect_bill_of_fragments(LENGTH * len(flow.times))

    def test_not_even_the_first_packet_through_a_bridges_ifb_passes_a_block(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link add shaper up type ifb")
        filter_all("br0", "egress", "mirred egress redirect dev shaper")
        self.start("blocked")
        with Flow(MEMBERS[0], CAP / 10, inwards=True) as flow:
            eventually(lambda: flow.sent > 20)
        self.assertEqual(flow.times, [])

    def test_bills_the_fragments_that_the_firewall_puts_together_and_makes_anew(self):
        self.lay("10Gbps")
        run(["nft", "table inet own { chain through { type filter hook forward priority 0; "
             "ct state new accept; }; }"], "router")
        self.expect_bill_of_fragments(0)

    def expect_bill_of_fragments(self, earlier_bytes):
        size, sent = 4000, earlier_bytes
        for member, header in zip(MEMBERS, (20, 48)):
            sender, receiver = socket_pair(member, False, socket.SOCK_DGRAM)
            with sender, receiver:
                sender.sendto(bytes(size), receiver.getsockname())
                receiver.settimeout(10)
                self.assertEqual(len(receiver.recv(size)), size)
            sent += 8 + size + 3 * header
        eventually(lambda: self.billed("egress") >= sent, 20)
        self.assertEqual(self.billed("egress"), sent)


class UpperDevice(RouterTest):
    """A second member is behind a device that is stacked on lan0, as a VLAN is on its trunk."""
    SECOND = "100.64.7.2"

    def flow_between_members(self):
        self.lay("10Gbps")
        run("ip netns add second")
        self.addCleanup(run, "ip netns delete second")
        run("ip link add upper up link lan0 type macvlan", "router")
        run("ip address add 100.64.7.1/24 dev upper", "router")
        run("ip link add upper link eth0 netns second type macvlan", "customer")
        run("ip link set upper up", "second")
        run(f"ip address add {self.SECOND}/24 dev upper", "second")
        self.router.tidegate(f"group set shop --cap 20Mbps --members {self.SECOND} --wait")
        time.sleep(1.5)  # For the daemon to see the device.
        return Flow(MEMBERS[0], 3 * CAP, sockets=[socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM),
                                                  socket_on("second", self.SECOND, socket.SOCK_DGRAM)])

    def test_a_traced_packet_pays_its_destinations_cap(self):
        flow = self.flow_between_members()
        run("tc qdisc add dev lan0 root tbf rate 100mbit burst 20k latency 50ms", "router")
        with flow, socket_on("router", GATEWAYS[0], socket.SOCK_DGRAM) as own:
            time.sleep(1)
            for _ in range(90):  # A moment's queue, after which all packets are traced.
                own.sendto(bytes(LENGTH), (MEMBERS[0], 9))
            time.sleep(1.5)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)


class MacvlanWithAQueue(RouterTest):
    """It lies over a bridge, and is attached."""

    def lay_macvlan(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip address flush dev br0", "ip link add own0 link br0 up type macvlan mode bridge",
                  f"ip address add {GATEWAYS[0]}/24 dev own0",
                  "tc qdisc add dev own0 root tbf rate 1gbit burst 1m limit 1m")
        on_router("ip link add guest link br0 netns customer type macvlan mode bridge")
        run("sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.rp_filter=2", "customer")
        run(f"ip address delete {NEIGHBOUR}/24 dev eth0", "customer")
        run(f"ip address add {NEIGHBOUR}/32 dev guest", "customer")
        self.router.write_region(["own0"])
        self.start()
        time.sleep(3)  # Until the gap of the start has closed.
        self.gaps = self.gap_seconds()

    def test_bills_what_goes_down_and_what_goes_to_a_sibling_with_no_gap(self):
        self.lay_macvlan()
        run("ip link set guest up", "customer")
        time.sleep(1.5)  # For the daemon to see it.
        with Flow(MEMBERS[0], CAP / 4, inwards=True) as far, Flow(NEIGHBOUR, CAP / 4, inwards=True) as near:
            eventually(lambda: min(len(far.times), len(near.times)) > 200)
        self.expect_bill("ingress", far, near)
        self.assertEqual(self.gap_seconds(), self.gaps)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
