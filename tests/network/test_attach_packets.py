"""Unusual packets at an attached router: what their senders can choose must change no charge and no bill.

Usage: test_attach_packets.py TIDEGATE_PROGRAM [TEST]
"""
import itertools
import json
import select
import socket
import struct
import sys
import threading
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, attach_program, lay_link, masquerade,
                             skip_without_bpf, slow_down)
from flows import (CAP, LENGTH, SO_RCVBUFFORCE, UDP_SEGMENT, Flow, answers, fullest_second, socket_on,
                   socket_pair)
from host import floor
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import bridge_over, on_router, spare_port

SO_TXTIME = 61


def drain(receiver):
    """The lengths of all that comes until it falls silent."""
    lengths = []
    while select.select([receiver], [], [], 0.5)[0]:
        lengths.append(len(receiver.recv(65_536)))
    return lengths


class Packets(RouterTest):
    def expect_bytes(self, direction, count):
        eventually(lambda: self.billed(direction) >= count > 0, 20)
        self.assertEqual(self.billed(direction), count)

    def lay_as_bridge(self, cap):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set wan0 master br0")
        self.start(cap)

    def test_a_payload_that_looks_like_a_tunnel_is_charged_as_its_segments(self):
        self.lay("10Gbps")
        sender, receiver = socket_pair(MEMBERS[0], False, socket.SOCK_DGRAM)
        with sender, receiver:
            receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
            sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 2)
            for offset, first, protocol in itertools.product((0, 40, 88), (0x40, 0x45, 0x4f), (0, 6, 17)):
                payload = bytearray(128)
                struct.pack_into("!BxH5xB", payload, offset, first, len(payload) - offset, protocol)
                sender.sendto(payload, receiver.getsockname())
            self.expect_bytes("egress", sum(28 + length for length in drain(receiver)))

    def test_bytes_behind_the_stated_length_are_charged_across_a_bridge(self):
        self.lay_as_bridge("10Gbps")
        sender, receiver = (made_on(host, lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
                            for host in ("customer", "internet"))
        ends = map(socket.inet_aton, (MEMBERS[0], OUTSIDE[0]))
        ip = struct.pack("!HHIBBH4s4s", 0x4500, 20, 0, 64, 253, 0, *ends)
        on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0")  # That would cut them off.
        with sender, receiver:
            sender.bind(("eth0", 0))
            receiver.bind(("eth0", 0x0800))
            for _ in range(20):
                sender.send(bytes.fromhex("020000000002 020000000001 0800") + ip.ljust(LENGTH, b"\0"))
            self.expect_bytes("egress", LENGTH * drain(receiver).count(14 + LENGTH))

    def test_a_delivery_time_that_looks_like_a_note_bills_nobody(self):
        self.lay("10Gbps")
        run("ip address add 100.64.0.77/24 dev eth0", "customer")
        self.assertTrue(answers("router", OUTSIDE[0]) and answers("router", MEMBERS[0]))
        for host, source in ("router", "0.0.0.0"), ("customer", "100.64.0.77"), ("internet", OUTSIDE[0]):
            target = "100.64.0.77" if host == "internet" else OUTSIDE[0]
            with socket_on(host, source, socket.SOCK_DGRAM) as sender:
                sender.setsockopt(socket.SOL_SOCKET, SO_TXTIME, struct.pack("iI", time.CLOCK_MONOTONIC, 0))
                for second_byte, low_bits in itertools.product(range(256), range(6)):
                    when = struct.pack("Q", 0x74 << 56 | second_byte << 48 | low_bits)
                    sender.sendmsg([bytes(100)], [(socket.SOL_SOCKET, SO_TXTIME, when)], 0, (target, 9))
        with Flow(MEMBERS[0], CAP) as flow:
            eventually(lambda: flow.times)
        self.expect_bill("egress", flow)
        self.assertEqual(self.billed("ingress"), 0)

    def test_datagrams_that_the_router_cuts_arrive_whole_while_it_traces(self):
        self.lay("10Gbps")
        masquerade()
        slow_down("wan0", "1gbit")
        on_router("tc class add dev wan0 parent 1: classid 1:2 htb rate 8kbit",
                  "tc qdisc add dev wan0 parent 1:2 pfifo limit 1",
                  "tc filter add dev wan0 parent 1: protocol ipv6 u32 match u32 0 0 classid 1:2")
        sender, receiver = socket_pair(MEMBERS[0], False, socket.SOCK_DGRAM)
        with sender, receiver, Flow(MEMBERS[1], CAP / 10) as refused:
            eventually(lambda: refused.sent > 50)
            for _ in range(20):
                sender.sendto(bytes(4000), receiver.getsockname())
                time.sleep(0.005)
            self.assertEqual(drain(receiver), [4000] * 20)

    def test_fragments_keep_their_place_after_destination_nat(self):
        self.lay(cap=None)
        self.router.write_region(["lan0"], threads=8)
        self.start()
        run(["nft", "table ip front { chain in { type nat hook prerouting priority -100; "
             f"ip daddr 203.0.113.8 dnat to {OUTSIDE[0]}; }}; }}"], "router")
        flow = Flow(MEMBERS[0], 0.9 * CAP)
        flow.send = lambda payload: flow.sender.sendto(payload * (1 if flow.sent % 10 else 3),
                                                       ("203.0.113.8", flow.target[1]))
        with flow:
            time.sleep(4)
        self.assertGreater(len(flow.times), flow.sent / 2)
        self.expect_order(flow)

    def test_packets_keep_their_tracked_connection_at_a_bridge_that_calls_the_firewall(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router(f"ip address add {GATEWAYS[1]}/64 dev br0 nodad",
                  "sysctl -e -w net.bridge.bridge-nf-call-iptables=1 net.bridge.bridge-nf-call-ip6tables=1")
        run(["nft", "table inet front { chain in { type nat hook prerouting priority -100; "
             f"ip daddr 203.0.113.8 dnat ip to {OUTSIDE[0]}; ct state invalid drop; }}; }}"], "router")
        self.router.write_region(["br0"])
        self.start()

        def is_answered(member, target):
            """Not if the pause has cost the server its lease."""
            near, far = socket_pair(member, False, socket.SOCK_DGRAM)
            with near, far:
                near.connect((target, far.getsockname()[1]))
                with self.server_paused():
                    time.sleep(0.05)
                    near.send(bytes(3000))
                if select.select([far], [], [], 0.5)[0]:
                    far.sendto(b"answer", far.recvfrom(3000)[1])
                return drain(near) == [6]
        eventually(lambda: is_answered(MEMBERS[0], "203.0.113.8"), 10)
        eventually(lambda: is_answered(MEMBERS[1], OUTSIDE[1]), 10)

    def test_a_connection_keeps_its_uplink_when_its_packets_begin_to_wait(self):
        """A connected socket gives its packets a hash, as a network card would."""
        self.lay(cap=None)
        far = "203.0.113.1"
        lay_link("wan1", "internet", ("192.0.2.1",), ("192.0.2.2",), "eth1")
        on_router("sysctl -w net.ipv4.fib_multipath_hash_policy=1",
                  f"ip route add {far} nexthop via {OUTSIDE[0]} nexthop via 192.0.2.2")
        run(f"ip address add {far} dev lo", "internet")
        masquerade()
        self.start()
        receiver = self.enterContext(socket_on("internet", far, socket.SOCK_DGRAM))
        senders = [self.enterContext(socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM)) for _ in range(30)]
        for sender in senders:
            sender.connect(receiver.getsockname())
        ways = []

        def have_come(count):
            for number, sender in enumerate(senders):
                sender.send(bytes([number]))
            while select.select([receiver], [], [], 0)[0]:
                number, (uplink, _) = receiver.recvfrom(1)
                ways.append((number, uplink))
            return len(ways) > count
        eventually(lambda: have_come(600))
        with Flow(MEMBERS[0], 1.2 * CAP):
            eventually(lambda: have_come(1200))
        self.assertEqual(len({uplink for _, uplink in ways}), 2)
        self.assertEqual(len(set(ways)), len(senders))

    def test_a_packet_that_has_waited_keeps_the_ring_by_which_it_came_in_and_is_to_leave(self):
        self.lay()
        attach_program("wan0", "ingress",  # queue_mapping = 2
                       "b702000002000000 63210c0000000000 b7000000ffffffff 9500000000000000")
        eventually(lambda: answers("router", MEMBERS[0]))
        run(f"ip neighbour change {MEMBERS[0]} dev lan0 nud permanent", "router")
        attach_program("lan0", "egress",  # return queue_mapping == 2 ? TCX_NEXT : TCX_DROP
                       "61120c0000000000 b7000000ffffffff 1502010002000000 b700000002000000 9500000000000000")
        with Flow(MEMBERS[0], 2 * CAP, inwards=True) as flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow)

    def test_a_download_is_not_exempt_for_the_address_that_nat_gives_it(self):
        self.lay()
        masquerade()
        self.router.tidegate(f"group set own --mode exempt --members {GATEWAYS[0]} --wait")
        with Flow(MEMBERS[0], 2 * CAP, inwards=True) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("ingress", flow)

    def test_offloaded_tcp_under_a_large_ceiling_is_cut_for_its_small_group(self):
        self.lay()
        self.router.tidegate(f"ceiling set acme {MEMBERS[0]} --cap 1Gbps --wait")
        sender, listener = socket_pair(MEMBERS[0], False, socket.SOCK_STREAM)
        with sender, listener:
            listener.listen()
            sender.connect(listener.getsockname())
            threading.Thread(target=sender.sendall, args=(bytes(2_000_000),)).start()
            with listener.accept()[0] as receiver, receiver.makefile("rb") as reader:
                reader.read(2_000_000)
        taps = json.loads(run("ip -json -stats link", "router"))
        whole = sum(one["stats64"]["tx"]["bytes"] for one in taps if "whole" in one["ifname"])
        self.assertGreater(self.router.handed_over(), 100)
        self.assertLess(whole, 10_000)  # The machine itself sends a little to every device.

    def test_the_router_hears_its_multicast_groups_from_a_blocked_member(self):
        self.lay("blocked")
        group = "239.192.0.7"
        with (socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM) as sender,
              socket_on("router", "0.0.0.0", socket.SOCK_DGRAM, 9) as receiver):
            receiver.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP,
                                socket.inet_aton(group) + socket.inet_aton(GATEWAYS[0]))
            sender.sendto(b"time", (group, 9))
            self.assertEqual(drain(receiver), [4])

    def test_a_blocked_member_reaches_all_of_the_routers_own_prefixes(self):
        self.lay(cap=None)
        on_router("ip address add 192.0.2.1/23 dev lo", "ip route add local 2001:db8:9::/64 dev lo")
        self.start("blocked")
        for member, own in zip(MEMBERS, ("192.0.3.53", "2001:db8:9::53")):
            with (socket_on("customer", member, socket.SOCK_DGRAM) as sender,
                  socket_on("router", own, socket.SOCK_DGRAM) as receiver):
                sender.sendto(b"name", receiver.getsockname())
                self.assertEqual(drain(receiver), [4])

    def test_a_member_finds_its_neighbours_across_a_bridge_though_its_ingress_is_blocked(self):
        self.lay_as_bridge("10Gbps")
        self.router.tidegate("group set acme --ingress-cap blocked --wait")
        neighbour = "2001:db8:1::9"
        run(f"ip address add {neighbour}/64 dev eth0 nodad", "internet")
        ends = [socket_on(host, address, socket.SOCK_DGRAM)
                for host, address in (("customer", MEMBERS[1]), ("internet", neighbour))]
        with Flow(MEMBERS[1], CAP / 10, sockets=ends) as flow:
            eventually(lambda: flow.times, 10)
        self.expect_bill("egress", flow)

    def test_a_blocked_catch_all_group_does_not_stop_what_stays_on_a_bridges_link(self):
        self.lay_as_bridge("blocked")
        self.router.tidegate("group set acme --members default:0.0.0.0/0 --wait")
        with (socket_on("internet", OUTSIDE[0], socket.SOCK_DGRAM) as sender,
              socket_on("customer", "0.0.0.0", socket.SOCK_DGRAM, 68) as receiver):
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            sender.sendto(b"offer", ("255.255.255.255", 68))
            self.assertEqual(drain(receiver), [5])

    def test_multicast_pays_once_for_attached_ports_and_others(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set wan0 master br0", f"ip link set {spare_port('lan1')} master br0")
        self.router.write_region(["lan0", "lan1"])
        self.start()
        group = "239.1.1.1"
        run(f"ip address add {group}/32 dev eth0 autojoin", "internet")
        ends = [socket_on(host, address, socket.SOCK_DGRAM)
                for host, address in (("customer", MEMBERS[0]), ("internet", group))]
        with Flow(MEMBERS[0], 2 * CAP, sockets=ends) as flow:
            eventually(lambda: fullest_second(flow) > 0.9 * CAP, 15)
        self.expect_full_cap(flow)

    def expect_flood_between_members(self, source_cap, destination_cap, ports):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        spare_port("uplink")
        on_router(*(f"ip link set {port} master br0" for port in ports),
                  "bridge link set dev wan0 learning off", "ip link set br0 type bridge fdb_flush")
        second = "100.64.0.9"
        run(f"ip address add {second}/24 dev eth0", "internet")
        self.router.write_region(["lan0", "wan0"])
        self.start(source_cap)
        self.router.tidegate(f"group set shop --cap {destination_cap} --members {second} --wait")
        ends = [socket_on(host, address, socket.SOCK_DGRAM)
                for host, address in (("customer", MEMBERS[0]), ("internet", second))]
        with Flow(MEMBERS[0], 1.3 * CAP, sockets=ends) as flow:
            since = time.time() + 1
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 15)
        self.expect_full_cap(flow)
        eventually(lambda: self.billed("ingress", "shop") >= LENGTH * len(flow.times), 20)
        self.assertEqual(self.billed("ingress", "shop"), LENGTH * len(flow.times))
        return flow

    def test_a_flood_between_members_pays_its_source_once(self):
        self.expect_bill("egress", self.expect_flood_between_members("20Mbps", "10Gbps", ("wan0", "uplink")))

    def test_a_flood_between_members_fills_its_destinations_cap(self):
        self.expect_flood_between_members("30Mbps", "20Mbps", ("uplink", "wan0"))
        answer = json.loads(self.router.tidegate("explain shop --json"))
        self.assertGreater(answer["ingress"]["dropped"]["bytes"], 0)

    def lay_siblings(self):
        self.lay(cap=None)
        run("ip address flush dev eth0", "customer")
        on_router("ip address flush dev lan0", "ip link add br0 up type bridge",
                  "ip link set lan0 master br0", "ip link add shim link br0 up type macvlan mode bridge",
                  "ip link add guest link br0 netns customer type macvlan mode bridge",
                  f"ip address add {GATEWAYS[0]}/24 dev shim")
        run("sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.rp_filter=2", "customer")
        run("ip link set guest up", "customer")
        for member, device in (MEMBERS[0], "guest"), (NEIGHBOUR, "eth0"):
            run(f"ip address add {member}/24 dev {device}", "customer")
        run(f"ip route add default via {GATEWAYS[0]}", "customer")

    def test_caps_what_has_come_in_unpaid_and_goes_to_a_macvlans_sibling(self):
        self.lay_siblings()
        run(["nft", "table ip front { chain in { type nat hook prerouting priority -100; "
             f"iif wan0 dnat to {MEMBERS[0]}; }}; }}"], "router")
        self.router.write_region(["wan0"])
        self.start()
        self.router.tidegate(f"group set acme --members {OUTSIDE[0]} --wait")
        flow = Flow(MEMBERS[0], 2 * CAP, inwards=True)
        flow.target = ("198.51.100.1", flow.target[1])
        with flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_bills_what_a_macvlan_sends_to_its_sibling_and_what_it_sends_down(self):
        self.lay_siblings()
        self.router.write_region(["shim"])
        self.start("10Gbps")
        with Flow(MEMBERS[0], CAP, inwards=True) as near, Flow(NEIGHBOUR, CAP, inwards=True) as far:
            eventually(lambda: min(len(near.times), len(far.times)) > 100, 20)
        self.expect_bill("ingress", near, far)

    def test_bills_what_a_process_reads_from_the_other_end_of_a_veth(self):
        self.lay(cap=None)
        on_router("ip link add near up type veth peer name far", "ip link set far up",
                  "ip address add 192.0.2.1/24 dev near",
                  "ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev near")
        self.start("10Gbps")
        with (socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM) as sender,
              made_on("router", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)) as receiver):
            receiver.bind(("far", 0x0800))
            for _ in range(20):
                sender.sendto(bytes(1000), ("192.0.2.2", 9))
            self.expect_bytes("egress", sum(drain(receiver)))

    def test_bills_what_a_process_writes_to_the_other_end_of_a_veth(self):
        self.lay(cap=None)
        on_router("ip link add near up address 02:00:00:00:00:02 type veth peer name far",
                  "ip link set far up", "ip address add 192.0.2.1/24 dev near")
        self.start("10Gbps")
        ends = map(socket.inet_aton, ("192.0.2.2", MEMBERS[0]))
        ip = bytearray(struct.pack("!HHIBBH4s4s", 0x4500, 28, 0, 64, socket.IPPROTO_UDP, 0, *ends))
        struct.pack_into("!H", ip, 10, -int.from_bytes(ip, "big") % 0xffff)
        with (made_on("router", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW)) as sender,
              socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM, 9) as receiver):
            sender.bind(("far", 0))
            sender.send(bytes.fromhex("020000000002 020000000001 0800") + ip + struct.pack("!4H", 9, 9, 8, 0))
            self.expect_bytes("ingress", 28 * len(drain(receiver)))

    def test_a_stranger_who_forges_a_members_address_behind_another_port_costs_it_nothing(self):
        self.lay(cap=None)
        lay_link("lan1", "internet", ("100.64.1.1",), ("100.64.1.2",), "eth1")
        on_router("sysctl -w net.ipv4.conf.all.rp_filter=1", f"ip route add 192.0.2.9 via {OUTSIDE[0]}")
        run("ip route add 192.0.2.9 via 100.64.1.1", "internet")
        self.router.write_region(["lan0", "lan1"])
        self.start()
        forged = Flow(MEMBERS[0], 2 * CAP, sockets=[socket_on("internet", address, socket.SOCK_DGRAM)
                                                    for address in (MEMBERS[0], "0.0.0.0")])
        forged.target = "192.0.2.9", 9
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: flow.times)
            with forged, floor(self):
                since = time.time() + 1
                eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 15)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_a_member_with_two_links_pays_at_the_entry_of_both(self):
        """If it changed between that and the exit, its packets could overtake each other."""
        self.lay(cap=None)
        lay_link("lan1", "customer", ("100.64.1.1",), ("100.64.1.2",), "eth1")
        on_router("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lan1.rp_filter=0")
        self.router.write_region(["lan0", "lan1"])
        self.start("10Gbps")

        def routed_of_one_on_each_link():
            for gateway in GATEWAYS[0], "100.64.1.1":
                run(f"ip route replace {OUTSIDE[0]} via {gateway} src {MEMBERS[0]}", "customer")
                answers("customer", OUTSIDE[0])
            return json.loads(run("nstat -asjz IpForwDatagrams", "router"))["kernel"]
        before = routed_of_one_on_each_link()
        self.router.tidegate("group set acme --cap blocked --wait")
        self.assertEqual(routed_of_one_on_each_link(), before)

    def test_neighbour_discovery_carries_next_to_nothing_for_a_blocked_member(self):
        self.lay_as_bridge("blocked")
        neighbour, advertisement = "2001:db8:1::9", bytes([136]) + bytes(LENGTH - 41)
        run(f"ip address add {neighbour}/64 dev eth0 nodad", "internet")
        sender, receiver = (made_on(host, lambda: socket.socket(socket.AF_INET6, socket.SOCK_RAW, 58))
                            for host in ("customer", "internet"))
        sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, 255)
        start = time.monotonic()
        with sender, receiver:
            for _ in range(200):
                sender.sendto(advertisement, (neighbour, 0))
                time.sleep(0.002)
            arrived = LENGTH * drain(receiver).count(len(advertisement))
        self.assertLess(arrived, 2500 * (time.monotonic() - start + 1))

    def test_a_filter_sees_where_a_packet_that_has_waited_came_in(self):
        self.lay()
        slow_down("lan0", "1gbit")
        on_router("tc class add dev lan0 parent 1: classid 1:2 htb rate 1gbit",
                  "tc filter add dev lan0 parent 1: protocol ip u32 match u32 0 0 indev wan0 classid 1:2")
        time.sleep(2)  # For the daemon to see it.
        with Flow(MEMBERS[0], 2 * CAP, inwards=True) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("ingress", flow)
        matched = int(run("tc -s class show dev lan0 classid 1:2", "router").split(" pkt")[0].split()[-1])
        self.assertEqual(matched, len(flow.times))


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
