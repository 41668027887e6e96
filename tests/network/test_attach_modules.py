"""An attached router beside parts of Linux that a small kernel lacks. A test skips if its part is missing.

Usage: test_attach_modules.py TIDEGATE_PROGRAM [TEST]
"""
import ctypes
import fcntl
import os
import socket
import struct
import sys
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, OUTSIDE, attach_program, masquerade, skip_without_bpf,
                             tells_namespaces)
from flows import CAP, LENGTH, Flow, OffloadedFlow, answers, socket_on
from layouts import bridge_over, filter_all, on_router
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest

GONE = "the known issue has gone"
IP_MTU_DISCOVER, UDP_ENCAP, UDP_ENCAP_ESPINUDP = 10, 100, 2
PPPIOCGCHAN, PPPIOCATTCHAN, PPPIOCCONNECT, PPPIOCNEWUNIT = 0x80047437, 0x40047438, 0x4004743a, 0xc004743e
# As `fq` does: return skb->tstamp_type != 0 && skb->tstamp >> 62 != 0 ? TCX_DROP : TCX_NEXT
DROP_FAR_TIMES = ("b7000000ffffffff 7112b40000000000 1502040000000000 7912980000000000"
                  "770200003e000000 1502010000000000 b700000002000000 9500000000000000")


def run_or_skip(command):
    try:
        run(command, "router")
    except AssertionError as error:
        raise unittest.SkipTest(str(error)) from None


def shape(device, side, ifb):
    on_router(f"ip link add {ifb} up type ifb")
    filter_all(device, side, f"mirred egress redirect dev {ifb}")


def lay_vlan(settings=""):
    """Moves the customer's subnet to vlan7."""
    run_or_skip(f"ip link add vlan7 link lan0 up type vlan id 7 {settings}")
    on_router("ip address flush dev lan0", f"ip address add {GATEWAYS[0]}/24 dev vlan7")
    for step in ("link add vlan7 link eth0 up type vlan id 7", "address flush dev eth0",
                 f"address add {MEMBERS[0]}/24 dev vlan7", f"route add default via {GATEWAYS[0]}"):
        run(f"ip {step}", "customer")


def flow_between(sender, receiver, rate=CAP / 10):
    """Each is a host, an address and perhaps a port."""
    ends = [socket_on(host, address, socket.SOCK_DGRAM, *port) for host, address, *port in (sender, receiver)]
    return Flow(MEMBERS[0], rate, sockets=ends)


class ModuleTest(RouterTest):
    def expect_own_packets_pass(self):
        with flow_between(("customer", MEMBERS[0]), ("router", GATEWAYS[0])) as own:
            eventually(lambda: len(own.times) > 20, 10)

    def expect_caps_and_bills(self):
        for direction in "egress", "ingress":
            with Flow(MEMBERS[0], 2 * CAP, inwards=direction == "ingress") as flow:
                eventually(lambda: len(flow.times) > 4000, 20)
            self.expect_full_cap(flow)
            self.expect_bill(direction, flow)
        self.expect_own_packets_pass()


class TimedQueues(ModuleTest):
    def test_packets_pass_ifb_devices_with_fq(self):
        self.lay(cap=None)
        masquerade()
        bridge_over("lan0", GATEWAYS[0])
        for side in "ingress", "egress":
            shape("br0", side, f"ifb-{side}")
            run_or_skip(f"tc qdisc add dev ifb-{side} root fq")
        self.router.write_region(["br0"])
        self.start()
        self.expect_caps_and_bills()

    def test_the_routers_own_pass_such_a_queue_that_comes_while_no_daemon_runs(self):
        self.lay(cap=None)
        shape("lan0", "ingress", "entrance")
        self.start()
        self.stop()
        time.sleep(1)
        attach_program("entrance", "egress", DROP_FAR_TIMES)
        with Flow(MEMBERS[0], CAP / 10) as forwarded:
            self.expect_own_packets_pass()
        self.assertEqual(forwarded.times, [])


class Vlans(ModuleTest):
    def test_polices_a_vlan_that_leaves_its_tags_in_the_frames(self):
        self.lay(cap=None)
        lay_vlan("reorder_hdr off")
        self.router.write_region(["vlan7"])
        self.start()
        self.expect_caps_and_bills()


class Sessions(ModuleTest):
    def open_pppoe(self, device, peer):
        """As pppd does, once it has agreed on a session. The new device is ppp0."""
        def control(file, request, number=0):
            return struct.unpack("i", fcntl.ioctl(file, request, struct.pack("i", number)))[0]
        try:
            session = self.enterContext(socket.socket(socket.AF_PPPOX))
            channel, unit = (self.enterContext(open("/dev/ppp", "r+b", buffering=0)) for _ in range(2))
        except OSError:
            self.skipTest("it takes PPPoE")
        address = struct.pack("=HIH6s16s", socket.AF_PPPOX, 0, 1, bytes([2, 0, 0, 0, 0, peer]), device)
        self.assertEqual(ctypes.CDLL(None).connect(session.fileno(), address, len(address)), 0)
        control(channel, PPPIOCATTCHAN, control(session, PPPIOCGCHAN))
        control(channel, PPPIOCCONNECT, control(unit, PPPIOCNEWUNIT, -1))

    def test_polices_a_pppoe_session_that_ends_at_the_router(self):
        self.lay(cap=None)
        for host, card, end, addresses in (("router", "lan0", 1, GATEWAYS), ("customer", "eth0", 2, MEMBERS)):
            run(f"ip address flush dev {card}", host)
            run(f"ip link set {card} address 02:00:00:00:00:0{end}", host)
            made_on(host, lambda: self.open_pppoe(card.encode(), peer=3 - end))
            run("ip link set ppp0 up mtu 1492", host)
            run(f"ip address add {addresses[0]}/24 dev ppp0", host)
        run("ip route add default dev ppp0", "customer")
        self.start()
        self.expect_caps_and_bills()
        self.stop()
        time.sleep(1.1)
        with Flow(MEMBERS[0], CAP / 10, inwards=True) as download:
            self.assertTrue(answers("customer", GATEWAYS[0]))
            eventually(lambda: download.sent > 50)
        self.assertEqual(download.times, [])


class Flowtables(ModuleTest):
    def setUp(self):
        self.lay(cap=None)

    def start_with_flowtable(self, attached):
        run_or_skip(["nft", "table inet fast { "
                     "flowtable f { hook ingress priority 0; devices = { lan0, wan0 }; }; "
                     "chain c { type filter hook forward priority 0; flow add @f; }; "
                     "chain slow { type filter hook forward priority 1; quota over 1 mbytes drop; }; }"])
        masquerade()
        self.router.write_region([attached])
        self.start()

    @staticmethod
    def talk(direction, rate=2 * CAP, customer=MEMBERS[0]):
        """One conversation through NAT, which an upload must begin."""
        port = 9000 + socket.inet_aton(customer)[-1]
        ends = [("customer", customer, port), ("internet", OUTSIDE[0], port)]
        if direction == "egress":
            return flow_between(*ends, rate)
        flow = flow_between(*reversed(ends), rate)
        flow.target = "198.51.100.1", port
        return flow

    def offload(self, customer=MEMBERS[0]):
        flows = {"egress": [], "ingress": []}
        for direction in 2 * list(flows):
            with self.talk(direction, CAP / 100, customer) as flow:
                eventually(lambda: len(flow.times) > 5, 10)
            flows[direction].append(flow)
        return flows

    def passes(self, direction):
        with self.talk(direction, CAP / 10) as flow:
            eventually(lambda: flow.sent > 50)
        return bool(flow.times)

    def expect_policed(self, attached):
        self.start_with_flowtable(attached)
        # Linux finds the way down only if it knows the link address already.
        eventually(lambda: answers("router", MEMBERS[0]), 10)
        self.offload(customer=self.stranger())
        for direction, first in self.offload().items():
            with self.talk(direction) as flow:
                eventually(lambda: len(flow.times) > 4000, 20)
            self.expect_full_cap(flow)
            self.expect_bill(direction, flow, *first)
        self.assertEqual(self.gap_seconds(), 0)
        self.expect_own_packets_pass()
        self.router.nodes["s0"].kill()
        time.sleep(1.5)
        self.assertFalse(self.passes("egress") or self.passes("ingress"))
        self.expect_own_packets_pass()

    @staticmethod
    def stranger():
        run("ip address add 100.64.0.77 dev lo", "customer")
        return "100.64.0.77"

    def test_polices_what_a_flowtable_takes_past_a_bridge(self):
        bridge_over("lan0", GATEWAYS[0])
        self.expect_policed("br0")

    @unittest.skipUnless(os.path.exists("/proc/sys/net/bridge"), "it takes br_netfilter")
    def test_or_one_that_calls_the_firewall(self):
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set br0 type bridge nf_call_iptables 1")
        self.expect_policed("br0")

    def test_or_a_vlan(self):
        lay_vlan()
        self.expect_policed("vlan7")

    def test_or_a_bridge_over_a_vlan(self):
        lay_vlan()
        bridge_over("vlan7", GATEWAYS[0])
        self.expect_policed("br0")

    def expect_block_to_stop(self, direction):
        """Requires an offloaded flow."""
        time.sleep(1)  # For the daemon to see the last change.
        self.assertTrue(self.passes(direction))
        self.router.tidegate("group set acme --cap blocked --wait")
        self.assertFalse(self.passes(direction))
        self.router.nodes["s0"].kill()
        time.sleep(1.5)
        self.assertFalse(self.passes(direction))

    def offload_past_a_bridge(self):
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set br0 address 02:00:00:00:00:01")
        self.start_with_flowtable("br0")
        self.offload()

    def test_also_frames_for_another_link_address(self):
        self.offload_past_a_bridge()
        run(f"ip neighbour replace {GATEWAYS[0]} lladdr 02:00:00:00:00:99 dev eth0", "customer")
        self.expect_block_to_stop("egress")

    def test_or_from_one_that_the_bridge_has_lost(self):
        self.offload_past_a_bridge()
        on_router("ip link set br0 address 02:00:00:00:00:02")
        self.expect_block_to_stop("ingress")

    def test_or_of_a_flow_whose_port_has_left_the_flowtable(self):
        self.offload_past_a_bridge()
        on_router(["nft", "delete flowtable inet fast f { devices = { lan0 }; }"])
        self.expect_block_to_stop("ingress")

    def test_but_not_what_the_bridge_passes_between_its_ports(self):
        self.offload_past_a_bridge()
        on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0",  # Or NAT takes them.
                  "ip link add lan1 up master br0 type veth peer name eth1 netns internet")
        for step in "link set eth1 up", "address add 100.64.0.9/24 dev eth1":
            run(f"ip {step}", "internet")
        self.router.tidegate("group set acme --cap blocked --wait")
        eventually(lambda: answers("customer", "100.64.0.9"), 10)
        self.router.nodes["s0"].kill()
        time.sleep(1.5)
        self.assertTrue(answers("customer", "100.64.0.9"))

    def test_but_not_another_vlan_of_the_same_card(self):
        lay_vlan()
        on_router("ip link add vlan8 link lan0 up type vlan id 8")
        self.start_with_flowtable("vlan8")
        self.router.tidegate("group set acme --cap blocked --wait")
        self.offload()

    def test_known_issue_or_a_vlan_whose_tag_a_bridge_adds(self):
        on_router("ip address flush dev lan0")
        run_or_skip("ip link add br0 up type bridge vlan_filtering 1")
        on_router("ip link set lan0 master br0", "bridge vlan add dev lan0 vid 7 pvid untagged",
                  "bridge vlan add dev br0 vid 7 self", "ip link add vlan7 link br0 up type vlan id 7",
                  f"ip address add {GATEWAYS[0]}/24 dev vlan7")
        self.start_with_flowtable("vlan7")
        self.offload()
        self.router.tidegate("group set acme --cap blocked --wait")
        self.assertTrue(self.passes("egress"), GONE)
        on_router("nft delete table inet fast")
        self.assertFalse(self.passes("egress"))


class WrappingRoutes(ModuleTest):
    """Uploads that the router wraps without a device."""

    def setUp(self):
        self.lay(cap=None)

    @staticmethod
    def upload(kind=Flow, rate=2 * CAP, packets=4000):
        flow = kind(MEMBERS[0], rate)
        flow.sender.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, 0)  # So that it may be cut.
        with flow:
            eventually(lambda: len(flow.times) > packets, 20)
        return flow

    def start_with_neighbours_known(self, cap):
        eventually(lambda: answers("customer", OUTSIDE[0]), 20)
        self.start(cap)

    def expect_inner_lengths(self):
        self.start_with_neighbours_known("10Gbps")  # That cap leaves offloaded packets whole.
        offloaded = self.upload(OffloadedFlow, CAP / 2, packets=1000)
        self.router.tidegate("group set acme --cap 20Mbps --wait")
        self.expect_full_cap(flow := self.upload())
        self.expect_bill("egress", offloaded, flow)
        self.assertEqual(self.gap_seconds(), 0)

    def encrypt_and_cut(self, far, encapsulation=""):
        near = far[:-1] + "1" if ":" in far else "198.51.100.1"
        tunnel = f"src {near} dst {far} proto esp spi 256 mode tunnel"
        state = f"ip xfrm state add {tunnel} flag af-unspec enc cbc(aes) 0x{32 * '1'} {encapsulation}"
        run_or_skip(state)
        run(state, "internet")
        for host, way in ("router", "out"), ("internet", "in"):
            run(f"ip xfrm policy add src {MEMBERS[0]} dst {OUTSIDE[0]} dir {way} tmpl {tunnel}", host)
        on_router(f"ip link set wan0 mtu {LENGTH}")

    def test_bills_the_inner_length_of_what_ipsec_must_cut(self):
        self.encrypt_and_cut(OUTSIDE[0])
        self.expect_inner_lengths()

    def test_also_in_ipv6(self):
        self.encrypt_and_cut(OUTSIDE[1])
        self.expect_inner_lengths()

    def test_or_in_udp(self):
        run("ip address add 198.51.100.3/24 dev eth0", "internet")
        self.encrypt_and_cut("198.51.100.3", "encap espinudp 4500 4500 0.0.0.0")
        port = self.enterContext(socket_on("internet", "198.51.100.3", socket.SOCK_DGRAM, 4500))
        port.setsockopt(socket.SOL_UDP, UDP_ENCAP, UDP_ENCAP_ESPINUDP)
        self.expect_inner_lengths()

    def test_or_above_a_bridge(self):
        self.encrypt_and_cut(OUTSIDE[0])
        bridge_over("wan0", "198.51.100.1")
        self.expect_inner_lengths()

    @staticmethod
    def route_by_srv6(uplink):
        run_or_skip(f"ip route add {OUTSIDE[0]} encap seg6 mode encap segs fc02::1 dev {uplink}")
        on_router(f"ip route add fc02::1 via {OUTSIDE[1]}")
        run("ip route add fc02::1 encap seg6local action End.DX4 nh4 0.0.0.0 dev eth0", "internet")

    def test_bills_the_inner_length_of_srv6(self):
        self.route_by_srv6("wan0")
        self.expect_inner_lengths()

    def test_also_if_a_bridges_queue_cuts_it_into_segments(self):
        bridge_over("wan0", "198.51.100.1")
        on_router("ip address add 2001:db8:2::1/64 dev br0 nodad")
        run_or_skip("tc qdisc add dev br0 root tbf rate 1gbit burst 10k limit 1m")
        self.route_by_srv6("br0")
        self.expect_inner_lengths()

    def test_fragments_that_only_nat_and_a_rule_have_changed_are_billed_as_they_leave(self):
        masquerade()
        run_or_skip(["nft", "table ip own { chain out { type filter hook postrouting priority 0; "
                     "ip ttl set 64; }; }"])
        on_router("ip link set wan0 mtu 1000")
        self.start_with_neighbours_known("20Mbps")
        flow = self.upload(rate=CAP / 10, packets=100)
        left = (LENGTH + 20) * len(flow.times)
        eventually(lambda: self.billed("egress") >= left, 20)
        self.assertEqual(self.billed("egress"), left)


class Ipvlans(ModuleTest):
    def test_known_issue_blocks_what_a_container_sends_by_an_ipvlan(self):
        self.lay("blocked")
        run_or_skip("ip link add guest link lan0 netns internet type ipvlan mode l2")
        for step in "link set guest up", "address add 100.64.0.9/24 dev guest":
            run(f"ip {step}", "internet")
        ends = ("internet", "100.64.0.9"), ("customer", MEMBERS[0])
        with flow_between(*ends) as download, flow_between(*reversed(ends)) as upload:
            eventually(lambda: min(download.sent, upload.sent) > 300)
        self.assertEqual(upload.times, [])
        self.assertEqual(bool(download.times), not tells_namespaces(), "they pass only before Linux 6.13")


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
