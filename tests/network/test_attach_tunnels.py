"""Members' packets in tunnels that end on an attached router.

Usage: test_attach_tunnels.py TIDEGATE_PROGRAM [TEST]
"""
import itertools
import socket
import struct
import sys
import threading
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, OUTSIDE, AttachedRouter, attach_program, masquerade,
                             skip_without_bpf, slow_down, speed_up)
from flows import CAP, LENGTH, STRICT, Flow, OffloadedFlow, answers, fullest_second, ip_header, socket_on
from layouts import Scene, vxlan_by_routes
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import bridge_over, count_forwarded, filter_all, on_router, run_or_skip, spare_port, tunnel

OVERHEAD = 50
ETH_P_ALL = 3


def ends(source, destination):
    return [socket_on(*end, socket.SOCK_DGRAM) for end in (("customer", source), ("internet", destination))]


def lay_second_tunnel():
    """The customer reaches its far end through the first."""
    for host, far, last in ("router", OUTSIDE[0], 1), ("internet", "198.51.100.1", 2):
        run(f"ip link add vx1 up type vxlan id 2 remote {far} dstport 4789", host)
        run(f"ip address add 203.0.113.{last}/24 dev vx1", host)
    run("ip route add 203.0.113.2 via 100.64.9.1", "customer")
    return "203.0.113.2"


class Tunnels(RouterTest):
    def flow_in(self, wrap):
        """From an address in no group. `wrap` turns an IP packet into those that the member sends."""
        flow = Flow(MEMBERS[0], 2 * CAP)
        raw = self.enterContext(made_on("customer", lambda: socket.socket(type=socket.SOCK_RAW, proto=255)))
        headers = (ip_header("100.64.9.2", OUTSIDE[0], socket.IPPROTO_UDP, LENGTH - 20)
                   + struct.pack("!HHHH", 9, flow.target[1], LENGTH - 20, 0))
        flow.send = lambda payload: [raw.sendto(one, (GATEWAYS[0], 0)) for one in wrap(headers + payload)]
        return flow

    def test_caps_what_comes_in_again_at_an_attached_device_once_it_is_unwrapped(self):
        """So it does out of IPsec, for which an attached tunnel stands in."""
        self.lay(cap=None)
        inner = tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        self.router.write_region(["lan0", "vx0"])
        self.start()
        eventually(lambda: answers("router", inner) and answers("router", OUTSIDE[0]))
        with Flow(inner, 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_such_a_packet_of_an_inner_member_does_not_come_in_anew_after_a_wait(self):
        """IPsec would then take it for clear text."""
        self.lay(cap=None)
        self.expect_each_to_come_in_once()

    def test_nor_if_a_rule_has_set_its_priority(self):
        self.lay(cap=None)
        on_router(["nft", "table ip own { chain in { type filter hook prerouting priority 0; "
                   "meta priority set 1; }; }"])
        self.expect_each_to_come_in_once()

    def expect_each_to_come_in_once(self):
        inner = tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        self.router.write_region(["lan0", "vx0"])
        self.start()
        self.router.tidegate(f"group set acme --members {inner} --wait")
        eventually(lambda: answers("router", inner) and answers("router", OUTSIDE[0]))
        capture = made_on("router", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
        capture.bind(("vx0", ETH_P_ALL))
        arrivals = Flow(inner, CAP, sockets=[capture, capture])
        arrivals.threads = arrivals.threads[1:]  # It only receives.
        with arrivals, Flow(inner, 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.assertLess(len(arrivals.times), flow.sent + 100)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_known_issue_caps_a_tunnel_that_hides_its_inner_header_though_filters_erase_both_notes(self):
        """An encrypted one does. Here that header is split between two fragments."""
        self.lay()
        tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        attach_program("lan0", "ingress",  # priority = 1
                       "b702000001000000 6321200000000000 b7000000ffffffff 9500000000000000")
        on_router("tc qdisc add dev lan0 clsact", "ip link set vx0 address 02:00:00:00:00:01",
                  "tc filter add dev lan0 ingress u32 match u32 0 0 classid :1")
        first = struct.pack("!HHHHII", 9, 4789, 30 + LENGTH, 0, 8 << 24, 1 << 8)
        ethernet = bytes.fromhex("020000000001 020000000002 0800")
        numbers = itertools.cycle(range(1, 0xffff))

        def wrap(inner):
            whole, number = first + ethernet + inner, next(numbers) << 16
            return [ip_header(MEMBERS[0], GATEWAYS[0], socket.IPPROTO_UDP, len(part), number + place) + part
                    for part, place in ((whole[:40], 0x2000), (whole[40:], 5))]
        with self.flow_in(wrap) as flow:
            eventually(lambda: fullest_second(flow) > STRICT * CAP, 20)  # If not, the known issue has gone.
            on_router("tc filter delete dev lan0 ingress")
            since = time.time() + 0.1
            time.sleep(2)
        self.assertLessEqual(fullest_second(flow, since=since), STRICT * CAP)

    def test_known_issue_does_not_bill_a_tunnels_error_for_a_bridged_frame_that_is_too_big(self):
        self.lay(cap=None)
        tunnel("internet", "198.51.100.1", OUTSIDE[0], "203.0.113")
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set vx0 mtu 1500 master br0")
        far = "100.64.0.9"
        run(f"ip address add {far}/24 dev vx0", "internet")
        self.start("10Gbps")
        with Flow(MEMBERS[0], CAP / 10, sockets=ends(MEMBERS[0], far)) as flow:
            eventually(lambda: flow.times)
            flow.sender.sendto(bytes(1472), (far, 9))
            eventually(lambda: "mtu" in run(f"ip route get {far}", "customer"), 10)
        eventually(lambda: self.billed("egress") == LENGTH * len(flow.times) + 1500, 20)
        self.assertEqual(self.billed("ingress"), 576, "if it is 0, the known issue has gone")

    def test_packets_wait_before_a_tunnel_that_has_a_queue_and_goes_by_routes(self):
        self.lay(cap=None)
        vxlan_by_routes(scene := Scene(self))
        on_router("tc qdisc add dev vx0 root tbf rate 1gbit burst 1m limit 1m")
        self.router.write_region(["vx0"])
        self.start()
        self.router.tidegate(f"group set acme --members {scene.member[1]} --wait")
        with Flow(scene.member[1], 2 * CAP, inwards=True) as flow:
            time.sleep(2)
            eventually(lambda: fullest_second(flow) > 0.9 * CAP, 15)
            best = fullest_second(flow) / CAP
            self.router.tidegate("group set acme --cap 10Gbps --wait")
            eventually(lambda: fullest_second(flow) > STRICT * CAP, 15)
        self.assertLessEqual(best, STRICT)
        self.expect_bill("ingress", flow)
        self.expect_order(flow)

    def lay_tunnel_to_second_member(self, source_cap, destination_cap):
        self.lay(cap=None)
        inner = tunnel("internet", "198.51.100.1", OUTSIDE[0], "203.0.113")
        self.router.write_region(["lan0", "wan0"])
        self.start(source_cap)
        self.router.tidegate(f"group set shop --cap {destination_cap} --members {OUTSIDE[0]} {inner} --wait")
        return inner

    def expect_to_fill(self, flow, cap):
        with flow:
            since = time.time() + 1
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * cap, 15)
        self.expect_full_cap(flow, cap=cap)

    def expect_the_destination_to_be_billed_once(self, flow):
        eventually(lambda: self.billed("ingress", "shop") >= (LENGTH + OVERHEAD) * len(flow.times), 20)
        self.assertEqual(self.billed("ingress", "shop"), (LENGTH + OVERHEAD) * len(flow.times))

    def test_bills_each_segment_by_itself_if_its_queue_has_cut_them(self):
        inner = self.lay_tunnel_to_second_member("20Mbps", "10Gbps")
        on_router("tc qdisc add dev vx0 root tbf rate 1gbit burst 8k limit 5m")
        with OffloadedFlow(MEMBERS[0], 2 * CAP, sockets=ends(MEMBERS[0], inner)) as flow:
            eventually(lambda: len(flow.times) > 2000, 20)
        self.expect_bill("egress", flow)

    def test_packets_between_members_pay_their_source_once(self):
        inner = self.lay_tunnel_to_second_member("30Mbps", "20Mbps")
        crossed = count_forwarded()
        flow = Flow(MEMBERS[0], 2 * CAP, sockets=ends(MEMBERS[0], inner))
        self.expect_to_fill(flow, CAP * LENGTH / (LENGTH + OVERHEAD))
        self.expect_the_destination_to_be_billed_once(flow)
        self.assertEqual(self.billed("egress"), crossed())

    def test_so_they_do_by_a_macvlan_over_it(self):
        inner = self.lay_tunnel_to_second_member("30Mbps", "20Mbps")
        on_router("ip address flush dev vx0", "ip link add gateway link vx0 up type macvlan mode bridge",
                  "ip address add 203.0.113.1/24 dev gateway")
        eventually(lambda: answers("router", inner))
        time.sleep(1)  # For the daemon to see it.
        flow = Flow(MEMBERS[0], 2 * CAP, sockets=ends(MEMBERS[0], inner))
        self.expect_to_fill(flow, CAP * LENGTH / (LENGTH + OVERHEAD))

    def test_small_packets_to_a_member_beyond_an_overlay_pay_their_inner_length(self):
        self.lay(cap=None)
        inner = tunnel("internet", "198.51.100.1", OUTSIDE[0], "203.0.113")
        self.start("10Mbps")
        self.router.tidegate(f"group set shop --cap 10Gbps --members {inner} --wait")
        self.expect_small_packets_to_fill_half_the_cap(inner)

    def test_so_do_those_whose_tunnel_ends_at_a_member(self):
        self.expect_small_packets_to_fill_half_the_cap(self.lay_tunnel_to_second_member("10Mbps", "10Gbps"))

    def expect_small_packets_to_fill_half_the_cap(self, destination, overhead=0):
        length = 200
        cap = CAP / 2 * LENGTH / (length + overhead)  # As fullest_second() counts.
        flow = Flow(MEMBERS[0], 1.3 * cap, sockets=ends(MEMBERS[0], destination))
        flow.padding = flow.padding[LENGTH - length:]
        self.expect_to_fill(flow, cap)

    def test_the_member_at_its_end_pays_for_their_headers(self):
        inner = self.lay_tunnel_to_second_member("10Mbps", "10Mbps")
        self.expect_small_packets_to_fill_half_the_cap(inner, OVERHEAD)

    def test_packets_from_one_tunnel_into_another_pay_their_source_once(self):
        source, destination = self.lay_tunnel_from_member(), lay_second_tunnel()
        self.router.write_region(["lan0", "wan0"])
        self.start("30Mbps")
        self.router.tidegate(f"group set shop --cap 20Mbps --members {OUTSIDE[0]} {destination} --wait")
        flow = Flow(source, 2 * CAP, sockets=ends(source, destination))
        self.expect_to_fill(flow, CAP * LENGTH / (LENGTH + OVERHEAD))
        self.expect_the_destination_to_be_billed_once(flow)
        # Its own cap drops a quarter of what it sends, and the destination's more behind that.
        self.assertTrue(len(flow.times) <= self.billed("egress") / LENGTH < 0.9 * flow.sent)

    def lay_tunnel_with_two_more_far_ends(self):
        destination = self.lay_tunnel_to_second_member("10Mbps", "10Gbps")
        on_router("ip link set vx0 type vxlan nolearning", "ip link set vx0 down", "ip link set vx0 up")
        for last in 3, 4:
            on_router(f"bridge fdb append 00:00:00:00:00:00 dev vx0 dst 198.51.100.{last}",
                      f"ip neighbour replace 198.51.100.{last} lladdr 02:00:00:00:00:0{last} dev wan0")
        return destination

    def test_copies_for_far_ends_in_no_group_pay_their_source_once(self):
        flow = Flow(MEMBERS[0], CAP, sockets=ends(MEMBERS[0], self.lay_tunnel_with_two_more_far_ends()))
        self.expect_to_fill(flow, CAP / 2)
        self.expect_bill("egress", flow)

    def test_copies_for_several_far_ends_pay_their_source_once_and_share_no_other_fate(self):
        destination = self.lay_tunnel_with_two_more_far_ends()
        for last, cap in (3, "blocked"), (4, "10Gbps"):
            self.router.tidegate(f"group set end{last} --cap {cap} --members 198.51.100.{last} --wait")
        flow = Flow(MEMBERS[0], CAP, sockets=ends(MEMBERS[0], destination))
        self.expect_to_fill(flow, CAP / 2)
        self.expect_bill("egress", flow)
        for group in "shop", "end4":
            self.assertEqual(self.billed("ingress", group), (LENGTH + OVERHEAD) * len(flow.times))

    def part_of_cap_that_tcp_gets(self, destination, target=None, size=6_000_000):
        with (socket_on("customer", MEMBERS[0], socket.SOCK_STREAM) as sender,
              socket_on("internet", destination, socket.SOCK_STREAM) as listener):
            listener.listen()
            sender.settimeout(30)
            sender.setsockopt(socket.SOL_TCP, socket.TCP_CONGESTION, b"reno")
            sender.connect((target or destination, listener.getsockname()[1]))
            began = time.monotonic()
            threading.Thread(target=sender.sendall, args=(bytes(size),)).start()
            with listener.accept()[0] as receiver, receiver.makefile("rb") as reader:
                receiver.settimeout(30)
                self.assertEqual(len(reader.read(size)), size)
            charged = size * 1500 / sender.getsockopt(socket.SOL_TCP, socket.TCP_MAXSEG)
        part = 8 * charged / (time.monotonic() - began + 0.05) / CAP
        self.assertLessEqual(part, STRICT)
        return part

    def test_tcp_between_members_fills_the_cap_behind_it(self):
        inner = self.lay_tunnel_to_second_member("30Mbps", "20Mbps")
        eventually(lambda: self.part_of_cap_that_tcp_gets(inner) > 0.95, 40)

    def test_so_does_tcp_that_is_translated_from_the_routers_own_address(self):
        inner = self.lay_tunnel_to_second_member("30Mbps", "20Mbps")
        run(["nft", "table ip nat { chain in { type nat hook prerouting priority -100; "
             f"iif lan0 dnat to {inner}; }}; }}"], "router")
        eventually(lambda: self.part_of_cap_that_tcp_gets(inner, GATEWAYS[0]) > 0.9, 40)

    def test_an_exempt_far_end_frees_nothing_that_it_carries(self):
        inner = self.lay_tunnel_to_second_member("20Mbps", "10Gbps")
        self.router.tidegate(f"group set shop --members {inner}")
        self.router.tidegate(f"group set own --mode exempt --members {OUTSIDE[0]} --wait")
        with Flow(MEMBERS[0], 2 * CAP, sockets=ends(MEMBERS[0], inner)) as flow:
            eventually(lambda: len(flow.times) > 4000)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def lay_tunnel_from_member(self):
        self.lay(cap=None)
        inner = tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        return inner

    def expect_cap_and_bill_of(self, source):
        with Flow(source, 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_caps_what_comes_out_of_l2tp(self):
        self.lay(cap=None)
        for host, near, far in ("router", GATEWAYS[0], MEMBERS[0]), ("customer", MEMBERS[0], GATEWAYS[0]):
            run_or_skip(f"ip l2tp add tunnel tunnel_id 1 peer_tunnel_id 1 encap udp local {near} "
                        f"remote {far} udp_sport 1702 udp_dport 1702", host)
            run_or_skip("ip l2tp add session name l2 tunnel_id 1 session_id 1 peer_session_id 1", host)
            run("ip link set l2 up", host)
            run(f"ip address add 100.64.9.{near[-1]}/24 dev l2", host)
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        self.start()
        self.expect_cap_and_bill_of("100.64.9.2")

    def test_caps_what_goes_into_one_whose_queue_can_carry_no_note(self):
        inner = self.lay_tunnel_from_member()
        run_or_skip("tc qdisc add dev vx0 root fq")
        self.start()
        with Flow(inner, 2 * CAP, inwards=True) as flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow)
        eventually(lambda: self.billed("ingress") >= (LENGTH + OVERHEAD) * len(flow.times), 20)
        self.router.tidegate("group set acme --cap blocked --wait")
        with Flow(inner, CAP / 10, inwards=True) as flow:
            eventually(lambda: flow.sent > 50)
        self.assertEqual(flow.times, [])
        self.assertTrue(answers("router", inner))

    def test_a_mirror_of_what_comes_out_pays_nothing(self):
        inner = self.lay_tunnel_from_member()
        filter_all("vx0", "ingress", f"mirred egress mirror dev {spare_port('mon0')}")
        self.start()
        self.expect_cap_and_bill_of(inner)

    def test_bills_the_member_for_what_comes_out_is_translated_and_waits_before_another(self):
        inner = self.lay_tunnel_from_member()
        lay_second_tunnel()
        on_router("tc qdisc add dev vx1 root tbf rate 8mbit burst 10k limit 10m")
        masquerade()
        self.start()
        with Flow(inner, 2 * CAP, sockets=ends(inner, "203.0.113.2")) as flow:
            eventually(lambda: len(flow.times) > 1000)
        self.expect_bill("egress", flow)

    def test_bills_what_has_waited_before_it_while_others_talk_to_the_router(self):
        inner = self.lay_tunnel_from_member()
        on_router("ip link add entrance up type ifb")
        slow_down("entrance", "8kbit")
        filter_all("lan0", "ingress", "mirred egress redirect dev entrance")  # Only IPv4.
        self.start("unlimited")
        self.router.tidegate(f"group set acme --members {MEMBERS[0]}")
        self.router.tidegate(f"group set shop --cap unlimited --members {MEMBERS[1]} --wait")
        self.assertTrue(all(answers("router", address) for address in (inner, OUTSIDE[0], MEMBERS[1])))
        with Flow(inner, CAP / 20) as slow, socket_on("customer", MEMBERS[1], socket.SOCK_DGRAM) as busy:
            eventually(lambda: slow.sent > 20)
            slow.send = lambda _: None
            for _ in range(40_000):
                busy.sendto(b"", (GATEWAYS[1], 9))
            speed_up("entrance")
            eventually(lambda: len(slow.times) > 15, 10)
        self.expect_bill("egress", slow)
        self.assertEqual(self.billed("egress", "shop"), 0)

    def test_what_an_exempt_address_sends_into_it_is_free(self):
        inner = self.lay_tunnel_from_member()
        self.start()
        self.router.tidegate(f"group set own --mode exempt --members {OUTSIDE[0]} --wait")
        with Flow(inner, 2 * CAP, inwards=True) as flow:
            eventually(lambda: fullest_second(flow) > 1.5 * CAP, 10)

    def test_caps_what_comes_by_its_multicast_group(self):
        self.lay(cap=None)
        for host, link, last in ("router", "lan0", 1), ("customer", "eth0", 2):
            run(f"ip link add vx0 up type vxlan id 1 local 100.64.0.{last} group 239.1.1.1 dev {link} "
                "dstport 4789 nolearning", host)
            run(f"ip address add 100.64.9.{last}/24 dev vx0", host)
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        self.start()
        self.expect_cap_and_bill_of("100.64.9.2")


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
