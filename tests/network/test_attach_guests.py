"""An attached router that has containers and virtual machines beside its members.

Usage: test_attach_guests.py TIDEGATE_PROGRAM [TEST]
"""
import os
import socket
import stat
import struct
import sys
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, OUTSIDE, lay_link, masquerade, skip_without_bpf,
                             tells_namespaces)
from flows import CAP, LENGTH, STRICT, Flow, answers, fullest_second, ip_header, socket_on
from host import floor
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import SECOND, bridge_over, filter_all, on_router, spare_port

GUEST = "100.64.0.77"  # In no group.


def flow_between(sender, receiver, rate=2 * CAP):
    """Each end is a host and an address."""
    return Flow(MEMBERS[0], rate, sockets=[socket_on(*end, socket.SOCK_DGRAM) for end in (sender, receiver)])


class Guests(RouterTest):
    def lay_with_guest(self):
        self.lay(cap=None)
        run("ip netns add guest")
        self.addCleanup(run, "ip netns delete guest")

    def expect_capped(self, flow, cap=CAP):
        with flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow, cap=cap)
        return flow

    def expect_stopped(self, flow):
        with flow:
            eventually(lambda: flow.sent > 200)
        self.assertEqual(len(flow.times), 0)

    def lay_macvlan_guest(self):
        self.lay_with_guest()
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link add eth0 link br0 netns guest type macvlan mode bridge")
        run("ip link set eth0 up", "guest")
        run(f"ip address add {GUEST}/24 dev eth0", "guest")
        self.start()

    def test_caps_what_a_container_sends_by_its_macvlan(self):
        self.lay_macvlan_guest()
        flow = self.expect_capped(flow_between(("guest", GUEST), ("customer", MEMBERS[0])))
        self.expect_bill("ingress", flow)

    def open_macvtap(self):
        """Returns its file, and what makes a flow from its guest to the member."""
        on_router("sysctl -w net.ipv6.conf.default.disable_ipv6=1",  # Or the router sends by it too.
                  "ip link add vm link lan0 up address 02:00:00:00:00:02 type macvtap mode bridge")
        run("ip link set eth0 address 02:00:00:00:00:03", "customer")
        run(f"ip neighbour add {GUEST} lladdr 02:00:00:00:00:02 dev eth0", "customer")
        numbers = run(["sh", "-c", "cat /sys/class/net/vm/macvtap/*/dev"], "router").split(":")
        try:
            os.mknod("/run/macvtap", stat.S_IFCHR | 0o600, os.makedev(*map(int, numbers)))
            self.addCleanup(os.unlink, "/run/macvtap")
            tap = self.enterContext(made_on("router", lambda: open("/run/macvtap", "r+b", buffering=0)))
        except PermissionError:
            self.skipTest("it takes device files")

        def new_flow():
            flow = Flow(MEMBERS[0], 2 * CAP, inwards=True)
            headers = (bytes(10) + bytes.fromhex("020000000003 020000000002 0800")  # After virtio's.
                       + ip_header(GUEST, MEMBERS[0], socket.IPPROTO_UDP, LENGTH - 20)
                       + struct.pack("!HHHH", 9, flow.target[1], LENGTH - 20, 0))
            flow.send = lambda payload: tap.write(headers + payload)
            return flow
        return tap, new_flow

    def test_polices_a_guest_on_a_macvtap_both_ways(self):
        self.lay(cap=None)
        tap, new_flow = self.open_macvtap()
        self.start()
        self.expect_bill("ingress", self.expect_capped(new_flow()))
        self.router.tidegate("group set acme --cap blocked --wait")
        os.set_blocking(tap.fileno(), False)
        for step in lambda: None, self.stop:
            step()
            time.sleep(1.1)
            self.expect_stopped(new_flow())
            while tap.read(2 * LENGTH):
                pass
            with socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM) as member:
                for size in 10 * (LENGTH, 3 * LENGTH):
                    member.sendto(bytes(size), (GUEST, 9))
            self.assertLess(max(map(len, iter(lambda: tap.read(2 * LENGTH), None)), default=0), LENGTH)

    def test_blocks_what_it_forwards_from_a_device_with_the_index_of_an_ifb_device_here(self):
        self.lay_with_guest()
        on_router("ip link add ifb7 index 70 up type ifb",
                  "ip link add eth0 link lan0 netns guest type macvlan")
        for step in ("link add far index 70 up type veth peer name far netns internet", "link set eth0 up",
                     "address add 192.0.2.1/24 dev far", f"address add {GUEST}/24 dev eth0"):
            run(f"ip {step}", "guest")
        run("sysctl -w net.ipv4.ip_forward=1", "guest")
        for step in ("link set far up", "address add 192.0.2.2/24 dev far",
                     f"route add {MEMBERS[0]} via 192.0.2.1"):
            run(f"ip {step}", "internet")
        self.start("blocked")
        time.sleep(1)  # For the daemon to see the devices at rest.
        ends = ("internet", "192.0.2.2"), ("customer", MEMBERS[0])
        self.expect_stopped(flow_between(*ends))
        self.stop()
        self.expect_stopped(flow_between(*ends))

    def test_a_full_cap_goes_on_when_a_guest_gives_the_bridge_another_link_address(self):
        self.lay_with_guest()
        on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0",
                  "ip link set lan0 address 0a:00:00:00:00:05")
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link add port up address 0a:00:00:00:00:01 master br0 type veth peer netns guest")
        run(f"ip neighbour replace {GATEWAYS[0]} lladdr 0a:00:00:00:00:05 dev eth0", "customer")
        self.router.write_region(["br0"])
        self.start()
        self.expect_bill("egress", self.expect_capped(Flow(MEMBERS[0], 2 * CAP)))

    def test_a_blocked_member_reaches_it_neither_in_fragments_nor_once_the_server_has_stopped(self):
        self.lay_macvlan_guest()
        self.router.tidegate("group set acme --cap blocked --wait")
        ends = ("customer", MEMBERS[0]), ("guest", GUEST)
        large = flow_between(*ends)
        large.padding *= 3
        self.expect_stopped(large)
        self.stop()
        time.sleep(1.1)
        self.expect_stopped(flow_between(*ends))
        self.assertTrue(answers("customer", GATEWAYS[0]))

    def test_the_router_answers_the_first_packet_on_each_core_for_an_address_that_is_new_since_the_stop(self):
        self.lay()
        self.stop()
        time.sleep(1.1)
        on_router("ip address add 100.64.0.9/24 dev lan0")
        for core in os.sched_getaffinity(0):
            run(f"taskset -c {core} ping -c 1 -W 10 100.64.0.9", "customer")

    def test_the_router_answers_by_a_macvlan_that_it_gets_while_its_server_is_stopped(self):
        self.lay()
        self.expect_an_answer_by_a_new_macvlan()

    def expect_an_answer_by_a_new_macvlan(self):
        self.stop()
        time.sleep(1.1)
        on_router("ip link add spare link lan0 up type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1",
                  "ip address add 100.64.5.1/24 dev spare")
        run("ip address add 100.64.5.2/24 dev eth0", "customer")
        eventually(lambda: answers("customer", "100.64.5.1"), 10)

    @unittest.skipUnless(tells_namespaces(), "it takes Linux 6.13")
    def test_the_router_answers_by_such_a_new_macvlan_beside_an_older_one(self):
        self.lay(cap=None)
        on_router("ip link add older link lan0 up type macvlan")
        self.start()
        self.expect_an_answer_by_a_new_macvlan()

    def flows_of_a_container_that_is_new_to_a_stopped_server(self, has_ipv6=True):
        self.lay_with_guest()
        self.start()
        self.stop()
        time.sleep(1.1)
        run(f"sysctl -w net.ipv6.conf.default.disable_ipv6={int(not has_ipv6)}", "guest")
        on_router("ip link add eth0 link lan0 netns guest type macvlan mode bridge")
        run("ip link set eth0 up", "guest")
        run(f"ip address add {GUEST}/24 dev eth0", "guest")
        eventually(lambda: not has_ipv6 or int(run("cat /sys/class/net/eth0/statistics/tx_packets", "guest")))
        ends = ("customer", MEMBERS[0]), ("guest", GUEST)
        return flow_between(*ends), flow_between(*ends[::-1])

    @unittest.skipUnless(tells_namespaces(), "it takes Linux 6.13")
    def test_a_stopped_server_passes_nothing_to_or_from_a_new_container(self):
        for flow in self.flows_of_a_container_that_is_new_to_a_stopped_server():
            self.expect_stopped(flow)

    @unittest.skipUnless(tells_namespaces(), "it takes Linux 6.13")
    def test_a_stopped_server_passes_nothing_to_a_new_container_that_has_sent_nothing_yet(self):
        for flow in self.flows_of_a_container_that_is_new_to_a_stopped_server(has_ipv6=False):
            self.expect_stopped(flow)

    def test_fragments_that_the_firewall_keeps_for_a_while_pay_once_beside_a_macvlan(self):
        self.lay(cap=None)
        on_router("ip link add spare link lan0 up type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1")
        run("tc qdisc add dev eth0 root tbf rate 25mbit burst 3k limit 5m", "customer")
        masquerade()
        self.start()
        flow = Flow(MEMBERS[0], 0.85 * CAP / 12)
        flow.padding = bytes(12 * LENGTH)
        with flow:
            since = time.time() + 1
            eventually(lambda: 12 * fullest_second(flow, since=since) > 0.8 * CAP, 15)

    def test_fragments_of_new_flows_pay_once(self):
        self.lay(cap=None)
        self.expect_datagrams_to_new_peers_to_pay_once(packets=2)

    def test_fragments_of_large_datagrams_pay_once_beside_a_mirror(self):
        self.lay(cap=None)
        filter_all("lan0", "ingress", f"mirred egress mirror dev {spare_port('mon0')}")
        self.expect_datagrams_to_new_peers_to_pay_once(packets=12)

    def expect_datagrams_to_new_peers_to_pay_once(self, packets):
        on_router("ip link add spare link lan0 up type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1",
                  f"ip route add 198.18.0.0/16 via {OUTSIDE[0]}")
        run("ip route add local 198.18.0.0/16 dev lo", "internet")
        masquerade()
        self.start()
        flow = flow_between(("customer", MEMBERS[0]), ("internet", "0.0.0.0"), 0.85 * CAP / packets)
        flow.send = lambda payload: flow.sender.sendto(
            packets * payload, (f"198.18.{flow.sent // 250}.{flow.sent % 250 + 1}", flow.target[1]))
        with flow:
            since = time.time() + 1
            eventually(lambda: packets * fullest_second(flow, since=since) > 0.8 * CAP, 15)

    def test_known_issue_a_full_cap_at_an_attached_bridge_passes_whole_datagrams_to_a_narrow_uplink(self):
        """It shows only with br_netfilter. At first the bridge's port is attached, and they pass."""
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        on_router("ip link set wan0 mtu 1300", "sysctl -e -w net.bridge.bridge-nf-call-iptables=1")
        run("sysctl -w net.ipv4.ip_no_pmtu_disc=1", "customer")
        self.start()
        with Flow(MEMBERS[0], 2 * CAP) as flow, floor(self):
            since = time.time() + 1
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 15)
        self.router.write_region(["br0"])
        self.router.replace_server()
        with Flow(MEMBERS[0], 2 * CAP) as cut:
            time.sleep(3)
        self.assertTrue(0 < fullest_second(cut) <= STRICT * CAP)
        if fullest_second(cut) <= 0.9 * CAP:
            print(f"Known issue of a narrow uplink shows: it passed {fullest_second(cut) / CAP:.0%}")

    def test_a_stopped_server_forwards_nothing_to_a_new_port_of_a_bridge(self):
        self.lay(cap=None)
        bridge_over("wan0", "198.51.100.1")
        masquerade()
        self.start()
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        on_router("ip link delete wan0",
                  "ip link add wan1 up master br0 type veth peer name eth0 netns internet")
        for step in "link set eth0 up", f"address add {OUTSIDE[0]}/24 dev eth0":
            run(f"ip {step}", "internet")
        eventually(lambda: answers("router", OUTSIDE[0]))
        time.sleep(1.1)
        self.expect_stopped(Flow(MEMBERS[0], CAP))

    def test_caps_both_ways_through_a_tunnel_whose_device_is_in_a_container(self):
        self.lay_with_guest()
        lay_link("guest0", "guest", ("192.0.2.1",), ("192.0.2.2",))
        on_router(f"ip link add vx0 type vxlan id 7 remote {MEMBERS[0]} dstport 4789",
                  "ip link set vx0 netns guest", "ip route add 100.64.9.0/24 via 192.0.2.2")
        run(f"ip link add vx0 type vxlan id 7 remote {GATEWAYS[0]} dstport 4789", "customer")
        for host, last in ("guest", 1), ("customer", 2):
            run("ip link set vx0 up", host)
            run(f"ip address add 100.64.9.{last}/24 dev vx0", host)
        run("sysctl -w net.ipv4.ip_forward=1", "guest")
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        self.start()
        self.expect_bill("egress", self.expect_capped(Flow("100.64.9.2", 2 * CAP)))
        self.expect_capped(Flow("100.64.9.2", 2 * CAP, inwards=True), cap=CAP * LENGTH / (LENGTH + 50))

    def lay_nat_back_into_an_attached_bridge(self):
        """Returns two flows that take it."""
        self.lay_with_guest()
        bridge_over("lan0", GATEWAYS[0])
        lay_link("lan1", "guest", ("100.64.1.1",), (SECOND,))
        on_router("ip address flush dev lan1", "ip link set lan1 master br0",
                  "ip address add 100.64.1.1/24 dev br0", "sysctl -e -w net.bridge.bridge-nf-call-iptables=1")
        run(["nft", "table ip front { chain in { type nat hook prerouting priority -100; "
             f"ip daddr 198.51.100.1 dnat to {SECOND}; }}; }}"], "router")
        masquerade()
        self.router.write_region(["br0"])
        self.start()
        flows = [flow_between(("customer", MEMBERS[0]), ("guest", SECOND)) for _ in range(2)]
        for one in flows:
            one.target = ("198.51.100.1", one.target[1])
        return flows

    def test_a_source_that_pays_as_it_leaves_is_not_billed_for_what_the_destination_drops(self):
        flow, _ = self.lay_nat_back_into_an_attached_bridge()
        self.router.tidegate(f"group set shop --cap 10Mbps --members {SECOND} --wait")
        with flow:
            eventually(lambda: len(flow.times) > 1000, 20)
        self.expect_bill("egress", flow)
        self.expect_bill("ingress", flow, group="shop")

    def test_both_ends_pay_for_what_nat_turns_back_into_an_attached_bridge(self):
        flow, later = self.lay_nat_back_into_an_attached_bridge()
        self.router.tidegate(f"group set shop --cap 30Mbps --members {SECOND} --wait")
        self.expect_bill("egress", self.expect_capped(flow))
        self.assertEqual(self.billed("ingress", "shop"), self.billed("egress"))
        self.stop()
        self.expect_stopped(later)

    def test_the_router_answers_a_blocked_member_behind_an_unnumbered_veth(self):
        self.lay(cap=None)
        on_router("ip address flush dev lan0", "ip link add guest up arp off type bridge",
                  "ip link set lan0 master guest",
                  "ip link add left up master guest type veth peer name right", "ip link set right up",
                  f"ip address add {GATEWAYS[0]}/32 dev lo",
                  f"ip route add 100.64.0.0/24 dev right src {GATEWAYS[0]}")
        self.start("10Gbps")
        eventually(lambda: answers("customer", GATEWAYS[0]))
        self.router.tidegate("group set acme --cap blocked --wait")
        self.assertTrue(answers("customer", GATEWAYS[0]))


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
